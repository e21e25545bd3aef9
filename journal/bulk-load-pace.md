# Pacing bulk loads, and a session that was born expired

**Problem.** A 6.5 GB load with `memory = "128MiB"` left 8 to 13 GB of compaction backlog and writes of up to 621 ms. A clinic run just
after a restart then ended with no result, and the script hid its error. The script now stops there and shows the logs.

**The stalls.** We sampled the metrics every two seconds during a 4.7 GB load. One server's backlog ran away, and its slow writes began when
RocksDB's throttle did. That starts at 32 level-0 files, by when one compaction took over half a minute. Each flush meanwhile adds to the backlog, and each time the throttle
cuts its rate again. We watched it go from 32 MiB/s to 0.2 MB/s. A restart throws that compaction away and begins it again.

| Option | Verdict |
|---|---|
| Raise RocksDB's trigger | Not tried: it would leave the backlog to grow further. |
| Refuse writes before the log | Not built: followers have backlogs of their own, and a replay doesn't pass that way. |
| Sleep before a store's write, by the size of the backlog, with a floor | Chosen. A leader that applies slowly already holds its writers back. |

| 450,000 patients with `memory = "48MiB"`, one run each | Load | Writes over 100 ms, by server | Longest | Backlog left |
|---|---|---|---|---|
| RocksDB's throttle (`1b54d73`) | 149 s | 60, 221, 130 | 1,169 ms | 4.1-4.7 GB |
| The pace (`16bdbcc`) | 116 s | None | 36 ms | 0.4-0.9 GB |

The loads had 20 cores and the disk, while the other cores were in use. The thresholds are first guesses, from the backlogs of servers that kept up.

**The failed run.** A restart with backlog alone did not fail. So we gave all three servers the runaway store, and a log that was about 70 MB of tables
ahead of it, as a throttled follower's is. The clinic then ended with `the session's lease has expired` and no result. The new leader took over 30 s
to replay its log. It logged the clinic's first `Open` at once, and went on moving cluster time. No ping can name a session before its `Open`
is answered, so the session had expired by the time the client heard of it. The first error is lost, so we can't prove that it was this one.

We expected the pace to cure it. It cut the replay to about 20 s, and the run failed as before. The leader could refuse an `Open` while it is behind, but then
one that is sent again after a failover would not renew its session. Instead the client repeats an unanswered `Open` every 3 s (`c62d286`). From the same
files the clinic then waited out the replay, and lost no session. Its check of doses did fail 30 times. We had made the log by loading some patients a second time,
which increments their doses again, and the 20 failures that it listed were all among those.

## Followers that fall behind (7a5ee36)

On real machines, a load of 470 million nodes left both followers over two minutes behind in applying, because a commit needs only their logs. A failover would have stalled the clinic for that long.

Holding large writes for the *slowest* follower would let one stalled disk slow every large write. Holding them for the *readiest* costs nothing while any follower keeps up, but the other may win the election. So we do the second, and
a new leader that is behind hands over. Large writes trickle rather than stop, or a save of over 8 KiB could starve. Only the simulator has shown this (`LaggingStore`); the large load was not run again.
