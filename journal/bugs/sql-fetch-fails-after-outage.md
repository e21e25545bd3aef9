# A `FETCH` failed for an outage that it had never waited for

**Found by** a tester of the clients.

**How it showed.** The agent froze for longer than the server's `timeout`, between two fetches. The next one failed at once, though all was well again.

**Cause.** A page had been asked for ahead, and its time ran out while nobody waited.

**Fix.** A page that has already failed so when it is wanted is asked for again.

**Tests.** `test_a_fetch_does_not_fail_for_an_outage_that_it_never_waited_for`.

**Cost.** None.
