# An idle OMI program lost its lock when its twin was stopped

**Found by** the checker of the record, reading a changed test.

**How it showed.** Programs of one user connect and lock at about the same time, with client id 0. One runs on without a request, and loses its lock when the others are stopped.

**Cause.** Linux doesn't tell the agent which of another user's processes has a socket. Since [stopped programs lose their locks whatever their client id](stopped-omi-program-keeps-lock.md), a program in such a tie is renewed only by its requests. 0.8.0 kept this lock, and the stopped programs' too.

**Fix.** Linux does tell anybody how much of a socket has been read, and each process's processor time. So `ReplyWatch` notes those times, sends a reply, and waits until it has been read. A process that didn't run meanwhile is not the program. It does that for the first lock, for Connect if the user's files are hidden, and now and then later, and keeps only the processes that ran every time. The port sends no other reply meanwhile, so twins that lock at once are told apart too. A reader stays known though it changes its user.

**What failed.** Any process that started between the last look and the last request at first counted as a possible child. So the test failed beside copies of itself. One whose parent was cleared is now cleared too.

**Not taken.** `CAP_SYS_PTRACE` would show whose socket it is, but would let the agent read every process's memory. A reply in pieces would give more looks, but breaks programs that read once.

**Tests.** `test_of_idle_twins_that_name_no_process_only_the_frozen_lose_their_locks`, `Suspects.OrElseTheReadingOfAReply`, and the nameless program in `test_a_frozen_program_loses_its_locks_though_it_has_dropped_root_or_its_first_thread`. The first replaces an expected failure. It also demands that every frozen twin loses its lock, but lets the twins finish starting before they lock, and make a few requests after it, since a busy machine can spoil a look.

**Cost.** Each look holds up the port: for a pass over the user's processes, and up to 50 ms each for the reader and for neighbours to come to rest. Looks get 2% of its time, in bursts of up to a second.

**Left.** A neighbour that ran at every look still ties, as do programs for which there was no time. Then [the count of open files](sleepers-stop-ends-omi-lease.md) decides, or else the locks last only while requests come. The agent would see the same if the two changed roles, so no rule is right for both, and a lost lock is reported where a stuck one is not. `Suspects.AnIdleProgramThatNamesNoProcessIsToldFromANeighbourThatAlwaysRan` is the expected failure.

**Since 0.10.0** the agent watches no process, and [a session lasts as long as its connection](../omi-connections.md).
