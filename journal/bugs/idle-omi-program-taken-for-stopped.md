# An idle OMI program loses its lock when its twin is stopped

**Found by** the checker of the record, reading a changed test.

**How it showed.** Programs of one user connect and lock at about the same time, with client id 0. One runs on without a request, and loses its lock when the others are stopped.

**Cause.** Linux doesn't tell the agent which of another user's processes has a socket. Since [stopped programs lose their locks whatever their client id](stopped-omi-program-keeps-lock.md), a program in such a tie is renewed only by its requests. 0.8.0 kept this lock, and the stopped programs' too.

**Fix.** None: it is open. The process id as client id avoids it.

**Tests.** `test_an_idle_program_that_names_no_process_keeps_its_lock_when_its_neighbours_are_frozen` is an expected failure.
