# On the GNP port, two unguarded processes could have one `$JOB`

**Found by** the developers of the port, who listed it as a limit.

**How it showed.** One user's program read another's `^XUTL($JOB)`.

**Cause.** Without the guards `$JOB` is the process id, which other machines and containers have too.

**Fix.** To open a region, a session takes the lock `%LarchProcess(id)`, and a second process gets an error. It first waits for longer than a lease, since the holder may be its own session from before an agent's restart.

Refusing only requests with the id as a subscript would turn fewer away. But it misses `$JOB` in a value, in a longer string or in a sum, and those would stay wrong in silence.
[A network error left a gap](port-job-taken-while-away.md).

**Test.** `test_two_machines_have_different_jobs`.

**Cost.** Processes that never use `$JOB` are refused too. With 6,000 of them and 32,768 ids that is about one start in six, unless each machine has its own range. Containers that all run as process 1 must use their machine's ids.
Each region's opening takes a commit, and up to a lease after an agent's restart.
