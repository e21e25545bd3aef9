# A name that M had unlocked failed another program's lock

**Found by** a tester.

**How it showed.** M waited for `^B`. Its holder asked for `^A`, which M had unlocked, and got `Deadlock`.

**Cause.** [The transaction kept `^A`](../commits-take-names-back.md) for the first 2 s of its wait.

**Partial fix.** A first try that can restart gives its names back before it joins a line, after asking for 250 ms outside it. **Still open** for a bare `TSTART`, and for a try that follows a lost one.

**Tests.** `test_the_holder_that_it_awaits_may_lock_that_name`, which is expected to fail for a bare `TSTART`.

**Cost.** That call joins the line 250 ms late, or never if its timeout is shorter.
