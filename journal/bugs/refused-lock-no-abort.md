# Writes behind a lock that was refused at once applied

**Found by** the tester of the native clients.

**How it showed.** A pipeline of a lock of 1,025 names and a set gave `limit` and `ok`.

**Cause.** The refusal was returned without entering the queue, so nothing was aborted.

**Fix.** A bad lock call is queued, and fails in its turn. See [the pipeline's tail](pipeline-tail-escapes-abort.md).

**Test.** `ALockThatIsRefusedAtOnceAbortsItsPipeline`, in `tests/unit/client/blocking_test.cpp`, and `QueueModel`, in
`tests/unit/client/queue_model_test.cpp`.

**Cost.** None.
