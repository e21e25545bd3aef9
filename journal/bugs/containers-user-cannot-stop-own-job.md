# In a container, a user can't stop its own job on another machine

**Found by** the tester of [a fix](any-user-stops-any-job.md), which caused it.

**How it showed.** The user had a name in the container and none on the host. `$ZSIGPROC` of its own far job was refused.

**Cause.** The sender's name is the agent's, from the host. The job's is its own, from the container.

**Open.** The agent should name a session's user too, in a new field. Until then, give that user the same name on the host, or signal as root. The fix stays, since before it any user could stop root's jobs.

**Tests.** None yet.
