# A quicker failover, with the same timers

**Problem.** After a leader's death an election took 300 to 450 ms, but writes waited 560 ms, until any cache lease of the old leader must have ended. The goal was 250 ms.

## The options

| Option | Verdict |
|---|---|
| Shorter timers, derived from round trips | Not built. A lease of 120 ms needs ten times the renewals, and the farthest clinic sets the wait for all. On rented hosts whose median trip is 5 ms, stalls of 300 ms come unannounced, and each would be an election. |
| Log who holds leases | Recovered deposits can't commit before the leases end, and until they do the new leader applies nothing, so it couldn't read the list. |
| **Tell the voters who holds leases, and wait for those agents instead of the clock** | Chosen. It costs no renewal, and no timer changes, so the two ends can't disagree on one. |
| A shorter promise not to vote, used only when the leader's connections close | Not built. It is the next step: it would take the wait after a crash from 300 ms to about 100, and cause no election. |

## The rule

An agent ends its lease before it attaches again. So once every holder has attached to the new leader, no lease is left.

The list must be whole. An attachment gets its first lease only when an entry that was logged after its listing has committed, and each message with entries names the list's version.
The winner has every committed entry. So if it has had the list that goes with the end of its log, and has heard no later leader, it knows every holder.
Otherwise, or if a holder stays away, it waits as before. An agent of 0.9.0 needs no change, and a server of 0.9.0 neither sends nor uses a list.

A follower whose leader closes both connections also stands as soon as its promise ends, without the random wait.

An attachment that has had no lease and no leased range for 3 s leaves the list, and its next lease waits for a commit again. [Agents of M programs](news-from-any-server.md) seldom have either,
and among a thousand machines one is always away. The first version listed every attachment, and was set aside for a while (`fabe713e`) until somebody else had tested it.
Fresh positions depend only on the leader's own lease, whose timers are as they were.

The planted bugs `lease_unlisted` and `await_one_holder` break the two halves.

## Measured

In the simulator, the longest write across a crash was about 570 ms, and is now under 340. A silent loss takes the election's 300 to 450 ms.

## What stands

The goal of 250 ms is missed, by the 300 ms of the promise. One dead agent that holds leased ranges brings back the old wait. Every leased range still costs a trip at its next use.
