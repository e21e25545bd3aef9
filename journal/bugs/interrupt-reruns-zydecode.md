# In YottaDB, a job interrupt made `ZYDECODE` and `ZYENCODE` run again

**Found by** the tester of the fixes to the ports.

**How it showed.** One `MUPIP INTRPT` in `zydecode ^ORD($increment(^ORD))=json` filed two orders, the first cut short.

**Cause.** [That of `MERGE`](interrupt-reruns-merge.md). Both commands look for an event, and so does each function of the C API through which they work.

**Fix.** The same guard. The probe finds the two commands in an engine that exports `ydb_encode_s`, without running them, and the API's functions are found by name.

**Test.** `test_zyencode_and_zydecode_run_once_in_a_storm_of_interrupts`. CI has no YottaDB and skips it, so it shows only that the probe still works in GT.M.
That test and the tester's script were run by hand on a build of r2.06, where both failed before the fix.

**Cost.** An interrupt waits for the command's end, and a call-out that uses those functions of the API no longer serves one in them.
