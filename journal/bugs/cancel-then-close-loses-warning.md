# A cancelled grant lost its warning if the session closed first

**Found by** the tester of the fixes to the clients.

**How it showed.** An asyncio task was cancelled as its grant came, and the session closed before the task had run again. The next holder wasn't warned.

**Cause.** The cluster takes a close to mean that the grant was heard, and the task's `RestoreWarning` was queued behind the close.

**Fix.** Before a close is sent, the library restores [each warning that is unheard](cancelled-grant-covers-unwarned.md). A cancel's `RestoreWarning` goes ahead of a close that is queued.

**Test.** `test_a_warning_counts_as_heard_only_once_a_task_has_its_grant` in `tests/process/clients/test_interruptions.py`.

**Cost.** A round trip for each such grant. A program that sends its close before it reads a warned grant passes the warning on.
