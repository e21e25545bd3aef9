# An OMI program that the agent can't see kept its locks through 18 s of silence

**Found by** the tester of the fixes to the clients, by reading.

**How it showed.** The agent was in a container. A silent program's lock came free after 18 s, where 10 s are promised.

**Cause.** It [is renewed for 8 s](cut-expires-unseen-omi-program.md) after each request, and then a whole lease had to run out.

**Fix.** After 10 s of silence the agent sends `GiveUpLease`, a command of format 7. The session then expires in the usual way with the next entry. [Its own pauses](short-pause-expires-unseen-omi-program.md) don't count.

**What failed.** Closing the session needs no format, but leaves no warning for the next holder. `RestoreWarning` only keeps one that was there.

**Tests.** `test_a_program_out_of_sight_loses_its_locks_after_one_lease_of_silence`. The test before it demanded over 14 s of silence, so it now stops the agent from 7 s to 14 s instead.

**Cost.** A command. Until the upgrade is confirmed, it is still 18 s.
