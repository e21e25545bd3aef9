# A shared lock on the file of jobs stopped every sign-on

**Found by** a tester of rights.

**How it showed.** A user with no right to the agent locked all of that file, as a copying tool may. New M processes spun, and `$ZSIGPROC` of a far job killed that tool.

**Cause.** Any lock that covered a job's byte was taken for that job's.

**Fix.** A lock counts only if it is of one byte, and its holder may use the agent's socket. Under any other lock, the true holders are found in `/proc/locks`. Both libraries share that one lookup.

**Tests.** `test_a_strangers_lock_on_the_file_of_jobs_is_no_job`.

**Weighed.** Asking the cluster would cost `ISPROCALIVE` a trip, and `mupip stop` must work in an outage. Giving the file the socket's mode would stop sign-ons once the socket's group was changed.

**Left.** A user of the agent can still pose as a job, as it could take that job's lock.
