# A pause of 4 s took the locks of an OMI program in a container

**Found by** the tester of the fixes to OMI and asyncio. No release had this bug.

**How it showed.** It made a request every 7 s, and was paused along with its agent.

**Cause.** [The agent's limit on silence](unseen-omi-program-keeps-lock.md) had passed when both woke.

**Fix.** Time in which the agent didn't run is not counted.

**Tests.** `test_a_program_out_of_sight_has_a_whole_lease_until_its_next_request_is_due`.

**Cost.** After such a pause a stopped program keeps its locks that much longer, up to 18 s in all.
