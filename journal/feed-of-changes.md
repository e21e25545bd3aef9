# One record of what changed, for the feed and for history

## The problem

The log holds requests, and not their results. What an increment, a condition or a merge did depends on everything before it. So `history` and `recover` of one
chart replayed everybody's writes: 60 to 90 minutes for a day of the clinic's peak in memory, and an extrapolated 11 to 47 hours on 2 TB, at 1,900 serial reads for
each second of log. For the same reason nothing could follow the database's changes.

## Where the results are kept

Only the last of these was built, so the others' costs are reasoning.

| Option | Against it |
|---|---|
| Each reader replays the log | It needs a whole copy of the database. |
| In the log | The leader logs a request before it knows the result. |
| In the store, under hidden keys | It would be atomic, and a rebuild would bring it. But every write would cost two inserts, which are the applier's largest cost, and every backup would hold a day of killed values. |
| **In files beside the store** | A rebuilt server lacks its past, and a crash must not leave a hole. |

Applying is deterministic, so every server records the same, and a reader fills one's gap from another. A restart records again from the store's bookmark, so
the files need only be durable when the store is: RocksDB's hook at the start of a flush syncs them. The archive fetches the same pieces. Where it lacks
some, a replay makes them with the same recorder, which replaced history's own matching of requests with replies and its tracking of staged parts.

## What recording costs

These are medians and ranges of four runs each, in turn, on an idle 32-core EPYC, before and after "Record what entries change, for a feed and for the archive".

| | Before | After |
|---|---|---|
| `apply_bench`, thousands of scattered sets a second | 614 (497 to 621) | 558 (485 to 668) |
| Thousands of groups of 20 updates | 38.8 (35.9 to 39.8) | 37.1 (34.9 to 39.0) |
| The clinic's peak: a save's median, in ms | 15.9 (14.4 to 16.3) | 15.6 (15.5 to 16.0) |
| Its p99 | 24.6 (21.5 to 28.8) | 22.5 (21.0 to 24.1) |
| An open's p99 | 3.5 (3.1 to 4.0) | 3.9 (3.5 to 4.1) |

So a saturated applier may lose 4 to 9%, though each median is within the range before. In a profile of the clinic, the recorder's own functions had 2% of the applier's samples,
and the writing thread took 4% of the leader's CPU.

## Large merges

A large merge, or a transaction in parts, takes effect at once and is copied later. Listing the nodes as they are copied would cost nothing, and a copy would still end right.
But a later `set ^DONE` would then come before the nodes that it announces, and a kill of the destination would hide some for good. So the applier pins the source, and the
writing thread lists it in its place, at 2.2 million nodes a second. The price is that later changes wait, and that a pin doesn't survive a crash. A flush
therefore waits for a listing, but for 3 seconds at most, and not once three memtables are waiting. With 4 million nodes and 128 MiB of memory, a bystander's longest write was 25 ms,
against 155 before (one run each, on a busy machine). Killing all three servers just after such a merge lost nothing.

A program that merges a million nodes and kills them again, many times a second, is cheap for the store, and outruns the feed. That ends in a gap, and is not solved.

## Positions

An epoch and an entry looked like enough, and aren't. Two restores of one backup have the same epoch, and a return to old disks raises none. So a position also has
32 bits of its entry's clock readings, which the server compares. That is why every entry gets a record, even with no changes. A backup's fingerprint has those readings
already, so an extract of a backup can name its position too.

## Reading

A reader asks again every 10 ms. A long poll would save at most that, but a server would have to remember readers. An idle follower adds more, as it hears of a commit
only with the leader's next message: the median delay was 57 ms idle, and 22 ms beside the clinic.

## No index for history

We expected to need a filter for each file. But searching an hour of the peak took 1.0 s, and 3.3 s of CPU, so a day is within a minute on two cores and a disk of 400 MB/s.
Finding the moment would then have been the slow part, since it decoded all the log. It now bisects the log's files.

We guessed that a day of changes would take 8 GB. It takes 20, beside 24 of log, so an archive is nearly twice as large. Keeping only the results that
the log lacks would save most of that, but every search would then read and decode the log as well.
