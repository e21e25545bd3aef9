# An idle OMI program lost its locks if its client id was a thread's

**Found by** the tester of the fixes to OMI and asyncio. No release had this bug.

**How it showed.** Threads locked with `gettid()` as client id, and lost their locks after 12 s of silence.

**Cause.** `/proc` opens a thread's id but doesn't list it, so [the named process seemed dead](dead-omi-program-keeps-lock.md).

**Fix.** A thread's id names no process.

**Tests.** `test_a_program_whose_client_id_is_a_threads_keeps_its_locks`.

**Cost.** None.
