# Seeking past deleted keys

**Problem.** RocksDB steps over deleted keys one at a time until a compaction drops them, and an M queue deletes its
head for ever. Earlier trials found no option that cures this (see [storage-engine.md](storage-engine.md)), so the store
remembers spans that are known to be empty. A stale span would make `$ORDER` skip a key.

`storage_bench queue` times one seek for the head of a queue 1,000 deep. It has both versions. The machine was busy.

| Pops | Plain RocksDB, p50 / longest | With gaps, p50 / longest |
|---|---|---|
| 1,000 | 217 µs / 0.7 ms | 7 µs / 36 µs |
| 100,000 | 13.9 ms / 14.5 ms | 7 µs / 45 µs |
| 10,000,000 | 7.9 ms / 154 ms | 13 µs / 138 µs |

**Who finds the gaps.** Readers could record what they skipped, but a follower has no readers, so its first seek as leader
would be the slow one. One background thread surveys instead, around every 64th deleted key and wherever a reader met a
long run. With a single surveyor the race is small too: it registers its position, and each write narrows the result to
its nearest set key on either side.

**The first version was wrong for speed.** Each gap carried the version from which it held, and a reader used only gaps
older than its view. That is safe. But each survey of a busy queue replaces the big gap with a slightly bigger, newer one,
so a reader that began a moment earlier, or any pinned view, would crawl over the whole queue's history. We saw this on
paper and never measured it. Now the set of gaps is immutable, and a reader takes it together with its view. It retries
under the lock only if a write cut a gap in those microseconds. Lookups need no lock and no versions. A cutting write
copies the list, which is why it is limited to 512 gaps.

**Finding out that a seek is slow.** `max_skippable_internal_keys` makes RocksDB give up after 128 steps and say where
it was. The cursor then consults the gaps and seeks again, so `next` and `previous` jump gaps as well. With a limit of 8, a
model test looped for ever among the versions of one key, hence the floor of 32.

**Large kills.** Over 1,000 keys a kill is one range delete. The memtable is switched first only if it holds many of
those keys, since each switch makes a file. A background compaction of the range then frees the space.

**Views.** A view is held iterators, since a lasting snapshot keeps killed keys in the way of every later seek. We first
held one iterator. A walk opened during a large merge reads two ranges in step, so it had to seek at every key, and ran at
166,000 keys/s against 1.8 million for a plain one. A view now holds three.

To give the three one instant, we made them under a snapshot and released it at once, assuming that an iterator copies
what it needs. In 7.8 it reads the snapshot again when it opens a lower level's table that has a range delete. Our model
tests were too small to have such tables, and a walk crashed two leaders in a row on real machines. Commit `37aa47e` makes the
iterators without a snapshot, again if a write came between them. A test that crashes the old code now covers it.

**Across a restart.** Gaps and pending reclaims were forgotten. Storing the gaps themselves would have put every cut into the write that makes it,
and an older release would have left them stale, so that `$ORDER` skipped keys. The store notes only where each gap ended, and surveys there
again when it starts. A stale note wastes a seek. Each range delete is written with a note too, which its reclaim removes.

**Kills in one batch** each made an iterator. They now share one, and a kill that begins where the last ended needs no seek. Popping 250 at a time
ran at 25,000 pops/s on a busy machine before, and at 60,000 to 94,000 on an idle one after.

**What views hold** was bounded only by their number, and each could keep other memtables alive. An iterator can't be moved onto the flushed
file, and refusing new views would make a replicated answer depend on one replica's memory. So a replica drops its oldest view, as a restart would.

## Many kills at once (c802506)

**One group that killed 4,000 subtrees of 900 nodes** made 3.6 million point deletes in one write. The bystander waited 4.3 s, and the leader changed twice. Point deletes are now rationed by time, which a
store may do, since replicas need not choose alike. Past the ration a span is tried only for 8 keys, so that queues still get point deletes, and after 64 failures not at all. The wait is 32 to 51 ms.
A pipeline of those kills once took 97 ms. We suspected a pile of memtable switches, each of which waits for a flush, and now put a switch off while four are waiting; that cause is not proved.

**Scratch subtrees left small tables behind,** 21 more in a minute. Seven variants of the workload didn't show it. It needs a node that survives between the scratch subtrees, and a global that sorts after them, so that the tombstones
outlive their first compaction. Such a table is then compacted early as spent, lands in the last level, and no later write overlaps it. Now runs of small tables are joined, and the count stayed between 29 and 35 where it had gone from 36 to 51.
A scratch subtree in the memtable also gets point deletes, where it had forced a flush twice a second. We did not measure the two apart.

**A huge kill and RocksDB's backlog.** Its estimate is each level's excess over a target that follows the last level's size, times about eleven. So killing a tenth of 2 TB would show about 200 GB, near the fixed 256 GiB at which all writes stop.
That is reasoning, not a run. Both fixed limits are off, and our own pace ignores a backlog of up to the store's size. Level 0's count still guards against a real flood.

## Kills of fresh copies (8d0e7e8)

**Problem.** Forty terminals each merged 20,000 nodes to scratch once a second, and killed the last copy. A bystander waited up to 279 ms. We had blamed the copying. Timers on the leader showed writes to the store of 45 to 90 ms,
nearly all of it CPU for about 20,000 point deletes. A key was charged the 2 µs that it really takes, so the ration let kills have the whole thread. And each kill past the ration made a file, until level 0 slowed the writes.

| Charge for a key | Most point deletes of a fresh subtree | Least time between flushes | Longest wait with 10,000 nodes, ms | With 20,000 |
|---|---|---|---:|---:|
| 2 µs, as before | 16,384 | None | 202 | 100 |
| 8 µs | 16,384 | None | 44 | 78 |
| 8 µs | 16,384 | 250 ms | 75 | 42 |
| 4 µs | 4,096 | 250 ms | 32 | 33 |
| **8 µs** | **4,096** | **250 ms** | 17 and 26 | 20 and 28 |
| 8 µs | 4,096 | 1 s | 24 | 55 |

These are single runs of 8 s, at a load of 24 to 38. While a flush is put off, a seek may crawl over the killed keys, which is probably why a whole second is worse. So over 128,000 of them are flushed at once.

Then the old and new code ran the whole case in turn, three times, at a load of 20 to 40:

| Once a second | p99 before, ms | After | Longest before | After |
|---|---|---|---|---|
| 10,000 nodes | 25, 44, 26 | 15, 28, 10 | 56, 110, 75 | 24, 43, 19 |
| 20,000 nodes | 65, 99, 20 | 27, 31, 28 | 114, 129, 53 | 53, 46, 103 |

The rows with no pause kill nothing, and each build passed 100 ms once in six of those. We did not find the cause of that, nor of the 103.
