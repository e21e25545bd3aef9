# Two faults that the checks were taught to excuse

Both checks are strict again.

## A confirmation passed while a server went back

The leader raised the format if every member had lately said that it was new. That word could be false by the time that it arrived, and the server was then shut out. The simulator's audit quietly upgraded such servers.

A fresher word, dated by a clock's echo, would only have narrowed the race. So the word is now one that stays true: "my folder is closed to the old release". The leader closes its own, its followers copy that,
and the raise is logged once all have. A server that goes back first stays a sound member, and the confirmation fails. The price is that the others can then no longer go back.
Opening their folders again would bring back the race, and the operator had confirmed.

The simulator now fails at any raise before each member has closed a folder. Its operator upgrades only machines that joined or got another disk since.

## Planned handovers kept a dead holder's locks

The loaded upgrade's checker failed 2 runs of 30, and was told to excuse leases for the whole test. Without that excuse it failed 1 of 15, with `locks-come-free`, and this time the records were kept.

| Seconds | |
|---:|---|
| 0 | A recorder abandons a session that holds a lock |
| 6.1 to 10.4 | Nine planned changes of leader, three of them to servers that had just restarted |
| 6.3 | A second session is abandoned |
| 12.5 | The first lock is still held, 2.2 s into the last term |
| 18.5 | So is a lock 12.2 s after the second |

That is [the hold after short terms](short-terms-expire-distant-sessions.md), which stops cluster time for every lease. Those terms made only 4.2 s of the 5 s that it needs, but a restarted server assumed the worst.
The sum is now in the store's bookmark. A simulated story found the same fault after crashes, once its seeds had shifted. But longer runs of handovers would still have brought on the hold.

| Option | |
|---|---|
| Don't count terms that end by plan | A distant agent misses those too, and its live sessions would expire |
| Every planned handover waits until the term is 2 s old | Slows each for the sake of a rare dead client |
| **It waits so only if some lease has gone 2 s without renewal** | Chosen. Either way no client is owed time, so the last entry says that the term was long. |

A leader that gives way for a fault still goes at once. `Leases.QuickHandoversAndRestarts*` kept the dead holder's lock to its end, in 5 seeds of 5, and now frees it within 11 s.
With recorders that abandon sessions 20 times as often, the upgrade failed 1 run of 5 before and none of 9 after. That is too few to prove much, so the evidence is the records and the story.

**Since 0.10.0** no time is slowed, and [a new leader gives every lease 5 s](../leases-at-a-new-leader.md). No far holder's case is left open.
