# A commit left the session's order

**Found by** the tester of the native clients.

**How it showed.** With a read of the block unanswered, a later set or unlock came first, and the commit applied behind a failed lock. A
read that had been aborted didn't fail it either.

**Cause.** The commit joined the queue only when the last read ended.

**Fix.** The commit queues a turn at once, and takes that turn's place (`Place::kept`). A read that needs a second answer keeps its place in
the same way. A read that the session fails now fails the commit. Freeing every handle
[doesn't lose it](async-close-drops-commit.md).

**Test.** `QueueModel`, in `tests/unit/client/queue_model_test.cpp`; `ABlocksReadThatWasAbortedFailsItsCommit`, in
`tests/unit/client/queue_test.cpp`; `a_commit_keeps_its_place_when_every_handle_is_freed`, in `c_api_check.c`.

**Cost.** Calls behind such a commit wait for the block's reads.
