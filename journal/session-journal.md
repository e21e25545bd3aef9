# Storing sessions and locks: one record a commit

**Problem.** Every request changes its session's last number, and 60,000 sessions renew once a second. All of it
must reach the store atomically with the data. A RocksDB put costs several microseconds on the one applying thread.

**Options.**

1. A put for each changed row at each commit.
2. One record of all changed rows at each commit, folded into per-row keys now and then.
3. A snapshot of all sessions now and then. Not built: it is one unbounded step, and the data would have to be
   replayed to the same point.

Both of the first two are in the code, because option 1 is option 2 with a fold at every commit (the
`-always-folding` cases of `bench/apply`). That overstates option 1 by one record and one delete a commit.
Medians of three 5-second runs, on a busy machine:

| | A put for each row | One record |
|---|---|---|
| Scattered sets/s | 95,000 | 172,000 |
| Renewals/s | 200,000 | 1,800,000 |
| Restart with 60,000 sessions | 0.46 s | 0.49 s |

**Choice.** Option 2. Two smaller things follow the same thought. A plain success stores no reply, since the number
alone implies it. A row that comes and goes between two folds, as most locks do, never gets a key.

**What went wrong.**

- The first replay of the journal went straight into ordered maps, and a restart took 1.05 s. It now collapses the
  records in a hash table first.
- The aim was 300,000 sets/s, and scattered sets miss it. I expected our own bookkeeping to be the thing to trim.
  `perf` put about three quarters of the applying time in RocksDB's memtable insert, and a fifth in all of our code.
  The rate follows the memtable's size: 172,000/s at 64 MiB, 255,000 at 16 MiB and 442,000 at 4 MiB (the `-memory-`
  cases). The default stays, because runs of 5 seconds don't show what the extra files cost in compaction and reads.
- Each atomic group was copying every pending change of its commit. `Overlay staged(pending)` was meant to lay one
  overlay over another, and picked the copy constructor. The answers were right, so no model test noticed. It showed
  when a new bound on an entry's output made the replay test's answers depend on grouping. In one run each, at 100 groups
  a commit, the copy gave 3,600 groups/s and the fix 31,700. The benchmark had had no case with groups; now it has.
