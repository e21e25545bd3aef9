# YottaDB's `ZYDECODE` and `ZYENCODE` hide Larch's errors (open)

**Found by** the tester of the second fixes to the ports, on YottaDB r2.06.

**How it shows.** After `TSTART`, or once the lease has expired, `ZYDECODE` stores nothing or a part, and returns normally. `ZYENCODE` gives `""` for a value of 40,000 bytes, where a plain read raises `LIMIT`.

**Cause,** by reading. Both go through YottaDB's C API, which seems to get Larch's error with the code 0, and takes that for success. If so, all of that API is affected.

No fix has been tried. It has no test, since Debian has no YottaDB.
