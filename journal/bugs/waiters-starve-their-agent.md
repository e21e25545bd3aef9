# After an outage, waiters starved their agent, and live users lost their locks

**Found by** the tester of crowds.

**How it showed.** 1,900 M processes on one core waited for a lock while the servers were down for 20 s. The core then stayed full, nobody got the lock, and another machine took a live user's chart.

**Cause.** A wait dozed only while its session was sure. In doubt each looked ten times a second, which starved the agent, so no renewal passed, and all stayed in doubt. Reads and commits never dozed at all.

**Fix.** Every wait sleeps until its answer, a signal, or the first time that any of its conditions has asked about (`Process::has_come`). Two more pollers of the same kind went with it: the watchdog barked each second in a wait under a checkpoint, and the client repeated a `Cancel` ten times a second for as long as an outage lasted. Only a transaction that holds output back still looks ten times a second, since nothing tells when a screen is paused.

In the tester's case, 2,050 waiters now wake 1.2 times a second in the outage, for their renewals, and take 0.19 of the core.

**Tests.** `LockWaits.EveryWaitSleepsThroughAnOutage`, and `test_a_long_wait_seldom_wakes_and_still_serves_an_interrupt_and_its_grant`, whose bound has gone from eight wakes a second to one.
