# A barrier repeated a failure that a pipeline had returned

**Found by** the tester of the fixes to a session's order.

**How it showed.** A C++ scope tried an aborted pipeline again and succeeded. Its barrier threw `aborted`, and the retry doubled a counter.

**Cause.** `Session::pipeline` dropped its calls' receipts, so the scope never learnt that their failures were taken.

**Fix.** It keeps each receipt, and marks each failure as taken.

**Test.** `ABarrierDoesNotRepeatAFailureThatAPipelineReturned`, in `tests/unit/client/blocking_test.cpp`.

**Cost.** One receipt for each call of a pipeline.
