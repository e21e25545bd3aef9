# A crowd's timeouts filled its machine, and live users lost their locks

**Found by** the tester of crowds.

**How it showed.** 2,000 M processes on one core each ran `for  lock +^H:3 quit:$test`, while the name was held for 25 s. The agent got under 3% of the core, and another machine took a live user's chart.

**Cause.** Each timeout cost a checkpoint, a try, a rewind, a claim and a test, and most of each wait was spent polling.

**Fix.** A `LOCK` that repeats one that has timed out goes straight to [the queue](../berths.md), and [sleeps](waiters-starve-their-agent.md). The process also leaves the timeout to the cluster for 0.5 s, where it had cancelled the call and asked again. So a timeout is one call.

**Weighed.** A rest of up to 24 s after a second timeout had passed the tester's script, but makes timeouts late.

**What stands.** A timeout still wakes a process's two threads twice each, since the engine's own timer rings too. On a host with a load of 80, 2,500 such loops took most of their core, but every session was renewed.

**Test.** `LockWaits.ALockThatRepeatsATimeoutCostsOneCall`.

**Cost.** After a failover, in which the cluster's clock stands still, a timeout can be 0.5 s later than it was.
