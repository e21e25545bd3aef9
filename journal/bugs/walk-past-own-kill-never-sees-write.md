# A transaction that polled `$ORDER` past its own `KILL` never saw a new entry

**Found by** the tester of the fixes to M's reads.

**How it showed.** A transaction killed a queue's entry, and looped for the next. One that sorted before the killed one was not seen in 8 s.

**Cause.** [The gaps that a try has stepped over](second-try-reads-past-its-turn.md) were checked again only after an input. In a run, a transaction that seemed to have assumed nothing could go on for ever.

**Fix.** They are checked every 400 ms too, and in a run a gap counts as an assumption.

**Tests.** `test_a_try_that_polls_past_its_own_kill_sees_a_new_entry`.

**Cost.** Such a transaction is made again with awaited calls once it has computed for half a second in a run.
