# YottaDB's `ZYDECODE` and `ZYENCODE` hide Larch's errors (open)

**Found by** the tester of the second fixes to the ports, on YottaDB r2.06.

**How it shows.** After `TSTART`, or once the lease has expired, `ZYDECODE` stores nothing or a part, and returns normally. `ZYENCODE` gives `""` for a value of 40,000 bytes, where a plain read raises `LIMIT`.

**Cause,** by reading. Both go through YottaDB's C API, whose handler, `ydb_simpleapi_ch`, returns its argument as the code. `gvcmz_errmsg` raises every remote error with the argument 0, which means success. So all of that API is affected.

No fix has been tried. A guard could put the error's code in that argument, but the handler is not exported, so the probe would have to find it. It has no test, since Debian has no YottaDB.
