# A session's order is kept by its client

**Problem.** Writes go through the log and reads don't, and a read may be answered by a client's copy, an agent or
the leader. All of a session's calls must still take effect in order, across retries, failovers and agents.

**Options.** Only the second was built, so this was decided by argument and not by measurement.

1. Each read names the last write before it, and waits wherever it is answered. A pipeline that mixes reads and
   writes then leaves at once. But agent and leader each need a queue for every session, with a bound and a rule
   for what a failover does to it. And a write must still be held back until earlier reads are answered, or a
   retried read would see it.
2. The client has in flight either one batch of reads or a run of writes, and nothing behind a lock. Nobody else
   knows about order. Each change between reading and writing in a pipeline costs a round trip.

**Chosen: 2.** The chart edit never pays that cost: a serial program has one call in flight anyway, and a pipelined
save is all writes. It does pay one trip in a pipelined open, where the read waits for the lock's reply. In
return the agent holds no session state, so a client can move to another agent, or outlive its own, by sending
again whatever is unanswered.

**What it took.** At first, "the way to the leader is new, send again" was a one-way message. But a request sent
just before the client saw it would then travel twice on the new way. A waiting lock answers its earlier copy with
`retry`, so the two copies would have kept displacing each other. The client now echoes the message, and the agent
drops what comes before the echo. That leaves one copy in flight, at no extra wait.

**Giving up.** A number that has been sent can't be taken back. So a write whose caller gave up is carried through
by the library, and nothing later is numbered until it ends. That is what lets later calls fail as certainly not
applied.

**Stalls seen by one client** that increments and reads in a loop, on one busy machine (load average 60 on 32
cores), longest wait in ms of each trial:

| Event | Trials |
|---|---|
| None | 28, 11 |
| Planned handover | 18, 7, 28, 13, 28 |
| Leader killed | 667, 641, 615, 651 |
| Leader frozen | 709, 615, 756, 654 |
| One write to a range whose agent was just killed | 310, 499, 500, 499 |
