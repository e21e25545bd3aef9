# The clinic workload, and how peers are compared

**Problem.** Every later decision is measured on this workload. If it flatters a cache or hides a backlog, they are all wrong.

**Shape.** The proportions follow FileMan's traces: half gets, a quarter each of orders and datas, and half of all reads in the dictionary.
An action reads about 100 nodes and an edit adds about 28 writes and locks, so edits must be 40% of actions for one request in ten to write.
A read's key never depends on what is cached, the dictionary is interleaved with help text that nobody reads, and a fifth of views and half
of edits go to a uniformly drawn patient.

**Open loop.** A closed loop slows down with the database, and would show a failover as one slow request a session. Here arrivals are Poisson,
and waits run from the intended start. Only an action's first request carries its late start, which is 1% of requests and could hide behind a
p99. So the search for the highest load also limits the start delay.

**Patients.** Collisions grow with rate times thought over patients. I guessed 45 patients for each lock held, to give 3% of opens; the first
run gave 3.2%. At 800,000 requests/s that is 36 million nodes, too many for ZooKeeper's heap, so the comparison fixes the patients and
shortens the thought instead.

**Coroutines.** 60,000 threads won't run, and callbacks would bury the checks. One coroutine an action reads like the M program. A cached get,
with its drawing, checking and timing, takes 0.66 µs.

**Two sources of order numbers.** An increment and a locked read-then-write can't share a counter, since locks don't exclude increments.
One gives even numbers and the other odd, above the loaded ones.

**The pipelined save.** At first it took its number under the header's lock with four serial calls, and its p99 at 2 ms was 40.9 ms (one run).
A program that has `atomic` would store the header in the same group, and doing that gave 21 ms (bf7e0cd). This changed the workload, not Larch.
At the comparison's rate a quarter of saves take that lock, so it sets the p99.

**Peers.** Each runs the same coroutines through a driver. Where there was a choice, the peer got the cheaper one. ZooKeeper has no upsert, so its
driver learns which ancestors each kind of write has to create. One run of each found the best peer for a row, on a noisy host:

| | ZooKeeper | PostgreSQL | etcd | Valkey |
|---|---|---|---|---|
| Lone get, µs | 287 | 147 | 705 | 115 |
| Lone set, µs | 1,081 | 918 | 1,343 | 1,180 |
| Hand-overs/s | 151 | 705 | 80 | 461 |
| Mix with 128 sessions, requests/s | 55,000 | 35,000 | 17,000 | 38,000 |
| Clinic within 5 ms, requests/s | 68,000 | 27,000 | not run | not run |

On a calmer host ZooKeeper did 402 hand-overs, so that table is good only for ranking. It carried 85,000 in the mix, where an earlier generator
on another machine had reached 131,000. I didn't run both generators on one machine, so I can't rule out that mine costs it something; against
131,000 Larch's 238,000 would be 1.8 times.

**What went wrong.** The first runs on PostgreSQL hung. A coroutine that went to sleep after the loop had asked for its next deadline was never
woken. On Larch the runs had still finished, since a ping wakes the loop every second.
