# In a container, a user can't stop its own job on another machine

**Found by** the tester of [a fix](any-user-stops-any-job.md), which caused it.

**How it showed.** The user had a name in the container and none on the host. `$ZSIGPROC` of its own far job was refused.

**Cause.** The sender's name is the agent's, from the host. The job's is its own, from the container.

**Fix.** The agent also puts its client's user id into each session and each signal, and those may match in place of the names.

**Left.** Two people who have one id on different machines can signal each other's jobs. A job that began before the upgrade was confirmed has only its name.

**Tests.** The case `container` of `test_only_root_and_its_own_user_stop_a_job_and_each_attempt_is_recorded`.
