# Handing over a hot lock

**Problem.** The goal is twice the best peer's hand-overs a second, with a read and a write inside. PostgreSQL's advisory locks live in one
machine's memory, so its hand-over has one commit, the write. Ours has two, since the unlock and the next grant must survive a failover.

**Where the time goes.** Eight sessions, with a lone set at 380 to 410 µs: the read takes 180 to 210 µs, the set 460 to 500 and the
unlock 430 to 490. The rest is waking the next holder's agent and thread. Two commits alone allow about 1,250 a second.

| Variant, medians of seven in turn | Hand-overs/s |
|---|---|
| As it was | 612 |
| **Clients spin through a commit** (5c2fcc1) | 685 |
| Threads spin for 2.5 ms | 663 |
| Both | 685 |
| A lock call that must wait shares the next entry's sync | 532 |
| All three | 671 |

The last holder's new lock call is a third commit, and I expected it to delay the next holder's set. Leaving it for the next entry did
halve the read, but the rate didn't follow. These were switches in a scratch build.

## The design that would reach the goal

The leader could tell the next waiter as soon as the unlock *arrives*, and let the unlock share the sync of the new holder's write. That is
one commit. I worked it through, and didn't build it. If the leader dies in between, the log still says that A holds and B waits, while B
believes that it holds. Nobody can pass B, and A has finished, so exclusion survives. But:

- B's wait could time out in the new term, after B was told that it had the lock. So it works only for calls without a timeout, and
  careful M programs give one.
- B's fencing number would be in no log, so the new leader could give it to another lock. The promise that each is larger than all
  before it would need a jump at each election. That changes how entries apply, so 0.1.0 and its successor couldn't share a cluster.
- The leader would have to know the effect of every entry ahead of the unlock. It knows that only on a cluster that does little else.

So it would speed up the benchmark, and hardly a clinic, at a risk to the promise that matters most. Committing a grant in the memory
of all three servers fails for a plainer reason: a power cut everywhere would take back a lock that was in use.

A program that needs numbers faster should use `increment`, which takes one commit and has no queue.
