# An M transaction lost its place in a lock's line

**Found by** a tester.

**How it showed.** After 2 s a later call passed it, and it timed out.

**Cause.** To give back the names that it had unlocked, it had to end its wait and ask again.

**Partial fix.** [A first try that can restart joins the line once](unlocked-name-deadlocks-others.md), though 250 ms late. **Still open** for a bare `TSTART`, and for a try that follows a lost one.

**Tests.** `test_it_keeps_its_place_in_a_locks_line`, which is expected to fail for a bare `TSTART`.
