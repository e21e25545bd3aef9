# M transactions that only tried a busy lock crowded each other out

**Found by** the tester of stress, as the cause of [K17](../failovers-under-contention.md).

**How it showed.** Sixteen users booked under headers' locks, and each tried `LOCK +^TASK(-1):0`, which somebody held for 14 s. The longest booking took 12 to 41 s, with failovers or without.

**Cause.** A run could assume only that a `LOCK` succeeds. So the transaction was awaited, held its headers for many trips, and made its rivals wait.

**Fix.** A transaction that is alone in its run asks the cluster, by a commit that only tests the name. If a call would have to wait, the `LOCK` fails, and the run goes on. That answer is input, as a file is: all that the run had assumed must have been true by then. It needs format 7, before which a dead holder's warning looks like a holder.

Variants of that load showed two more faults, both in waiting for a lock ahead of the `TSTART`.

- A transaction queued once for each name that it had ever found busy, so a booking took 14 s beside one slow user. Once it has one, it now assumes the rest.
- It could take an inner name without the outer one. The outer one's holder then gave its names back, and lost its try. With a timeout of 1 s the crowd never recovered, and made a quarter of what it did without runs. It now waits for its first name too.

Each figure is one run of 42 s, 10 ms from the servers, on a machine with a load of about 60.

| Bookings, and the longest | With runs | `--no-runs` |
|---|---|---|
| A failover every 7 s | 2,864 and 2.4 s | 155 and 6.4 s |
| Every 3 s | 4,295 and 2.5 s | 135 and 7.6 s |
| Every 7 s, and no `TSTART` | 951 and 4.2 s | 436 and 2.6 s |
| Every 7 s, and a timeout of 1 s | 598 and 33 s | 107 and 32 s |

**Tests.** All of `test_gtm_lock_waits.py`, and `Commit.SaysThatANameIsBusyOnlyIfACallWouldWaitForIt`.

**Cost.** A logged request for each such `LOCK`.

**Left.** In the last row hardly anybody commits while the name is held, with runs or without. Each wait [gives the headers back](unlock-precedes-commit.md), and its commit then queues for them again. That cause has an expected failure, `test_an_unlock_waits_for_the_commit_through_a_wait_for_a_lock`. The crowd has none of its own: every transaction ends rightly, and only their rate shows it.

**What failed.** Letting a later try keep those names for 5 s, and poll, only took that row's longest to between 19 and 27 s, so I left it out. Really trying the lock would be simpler than the test, but a run that is then rewound would have held a name that its program never could.
