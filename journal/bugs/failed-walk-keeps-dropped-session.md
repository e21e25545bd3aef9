# After a failed walk, dropping a Python session didn't free its locks

**Found by** the tester of the clients and connectors.

**How it showed.** The lock was still held, and renewed, 20 s later.

**Cause.** The walk kept its exception, whose traceback kept the walk and the session. A block's refused write made a like cycle.

**Fix.** A walk keeps only a copy that is never raised. A level lets go of its refusal when it ends.

**Tests.** `test_a_failure_keeps_no_dropped_session_open`.

**Cost.** None.
