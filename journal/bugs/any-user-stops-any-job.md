# Any user of an agent could stop root's job, unrecorded

**Found by** the developers of `larch jobs`, and shown by a tester.

**How it showed.** The user `nobody` ran `larch jobs --stop`, and root's job ended. No log or history named it.

**Cause.** A signal needed only the agent's right to `%LarchJob`, and the job then signalled itself.

**Fix.** The agent puts its client's user, by the kernel's word, into each signal. From format 9 the servers pass it only from root or from the job's own user, and record the attempt. The agent logs it in any format.

**Tests.** `test_only_root_and_its_own_user_stop_a_job_and_each_attempt_is_recorded`, and `Jobs.OnlyRootAndItsOwnUserMaySignalOne`.

**Cost.** A manager who is not root can no longer stop other users' jobs, as on a file. Users match by name, since numbers differ between machines, or [by number](containers-user-cannot-stop-own-job.md).

**Left.** An agent of 0.10.0 names no user, and its signals pass as before. Beyond 16 a minute for a certificate, the history only counts them.
