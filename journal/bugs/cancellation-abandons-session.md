# One anyio timeout abandoned a whole session

**Found by** a tester who used other libraries.

**How it showed.** A task's wait for a lock was cancelled by `move_on_after`. Another task's edit failed half way, and the session's locks stayed for 9 s.

**Cause.** A second `CancelledError` was taken for a second Ctrl-C. But anyio cancels at every wait until the task has left the scope.

**Fix.** The task hands the call to the library, which withdraws it, gives back a late grant, and needs nobody to read the failure.

**Test.** `test_a_task_that_is_cancelled_at_every_wait_harms_no_other`, in `tests/process/clients/test_shared_sessions.py`.
