# A cancelled grant lost its warning if another call was queued

**Found by** the tester of the native clients.

**How it showed.** An asyncio task was cancelled after its grant had come, with another task's call queued behind. The next holder wasn't told that the last one had died.

**Cause.** The library passed a warning on only if the grant was the session's last call. After a further lock or unlock it couldn't, since the cluster takes that to mean that the grant was heard.

**Fix.** The library remembers which call's grant warned, for each name that it holds. Cancelling that call sends the new command `RestoreWarning`, which marks those names as abandoned again.
Nothing is sent behind it until it is answered, so no heir is told early without the warning.

**Test.** `test_a_grant_that_no_task_saw_passes_on_the_warning` in `tests/process/clients/test_interruptions.py`, and `Locks.AWarningIsRestoredAfterLaterLockCalls...`.

**Cost.** A new command on the wire and in the log. The restored warning covers all of the grant's names, and not only the dead holder's part.
A name that another task has unlocked meanwhile is not restored, since it may have a new holder.

**What was dropped.** Passing the warning on whenever a further lock call left before the grant was read would warn for ever in a program that pipelines its locks.
