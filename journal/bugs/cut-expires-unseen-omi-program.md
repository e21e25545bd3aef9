# A cut of 5 s took the locks of an OMI program in a container

**Found by** the tester of the clients and connectors.

**How it showed.** The program made a request every 7.9 s, as the manual asks of one that the agent can't see. The agent was cut off for 5 s, and another session got the lock.

**Cause.** Such a program was renewed for only 2 s after each request, so its lease had as little as 4 s left.

**Fix.** It is renewed until its next request is due.

**Tests.** `test_a_program_out_of_sight_has_a_whole_lease_until_its_next_request_is_due`.

**Cost.** At first, such a program [kept its locks through 18 s of silence](unseen-omi-program-keeps-lock.md).
