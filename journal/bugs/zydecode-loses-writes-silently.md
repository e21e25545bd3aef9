# YottaDB's C API, `ZYDECODE` and `ZYENCODE` hid Larch's errors

**Found by** the tester of the second fixes to the ports, on YottaDB r2.06.

**How it showed.** After `TSTART`, or once the lease had expired, `ZYDECODE` stored nothing or a part, and returned normally. `ZYENCODE` gave `""` for a value of 40,000 bytes.
The C API's get, set, increment, delete and lock all returned `YDB_OK` for a refusal, in a call-out and in a C program that the port turned away.

**Cause.** That API's handler, `ydb_simpleapi_ch`, returns its argument as the code, and `gvcmz_errmsg` raises every remote error with the argument 0. Both commands work through the API.
No other handler that a program meets takes the error from that argument.

**Fix.** The probe makes one call of the API fail, and so finds the handler and the variable that holds an error's code. The library has every instruction that takes the handler's address take that of a hook,
which puts the code in place of a 0. It does that in C programs too, where it does nothing else.

**Options that lost.** Replacing the handler in its record at each `setjmp` would cost every local update something, and the code for triggers compares that record with the handler's address.
The probe at first left its hook on `setjmp`, and crashed at exit, when the engine has unloaded its call-outs.

**Tests.** `test_yottadb_errors.py`. Its first test uses a stand-in for the engine, and the rest need YottaDB.

**Cost.** Each YottaDB process searches the engine's code once as it starts. That took about 3 ms, on a busy machine. GT.M pays nothing.

**Without the library** there is no hook: after `--unguarded`, or where a wrapper loads YottaDB late. No well-formed error reply reaches such a caller, but one whose first part isn't numbered 1 does, as `BADSRVRNETMSG`, and the connection stays.
So the port sends that to any client of level 220, which only YottaDB speaks, and logs the cause. That costs such programs the error's text and code, in M too, since `ZYDECODE` and call-outs hide errors there.
The tests are `GnpData.YottaDbGetsEachErrorInAFormThatItCannotTakeForSuccess` and the last two of `test_yottadb_errors.py`.
