# The lock call behind a cancelled grant wasn't warned

**Found by** the tester of the fixes to the clients.

**How it showed.** Two tasks of a session locked a dead holder's name, and the first was cancelled as its grant came. The second, which did the work, had no warning.

**Cause.** The library took a warning as heard once it had delivered the grant to its ticket, though nobody might ever read that.

**Fix.** A warning is heard only once the program has taken the grant. Until then `HeldLocks` keeps its names, and every grant to the session that overlaps them warns too,
whether it is covered or comes from the cluster. A cancelled grant is never heard.

**Test.** `test_a_warning_counts_as_heard_only_once_a_task_has_its_grant` in `tests/process/clients/test_interruptions.py`.

**Cost.** A program that pipelines overlapping locks may be warned twice. One that cancels a warned grant and keeps it is warned at each lock that it covers.

**Limit.** A name that is unlocked before its grant is read counts as heard. Otherwise a program that pipelines a lock and its unlock would pass the warning on for ever.
