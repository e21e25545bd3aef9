# Copies of hot subtrees on the server

**Problem.** In the peers' mix a fifth of the requests write to the hottest patients, so agents can't cache them. `perf` showed
half of the leader's CPU in RocksDB's seeks.

**Choice.** `HotStore` (4d7ad76; its parent has none) keeps the most read small subtrees as sorted arrays, and patches them on each write.
The method is that of [spinning](spinning.md), with the store bypassed by a switch. The mix had 512 sessions.

| | Requests/s | p99 ms | Cores of the leader's reading threads | Of its applying thread |
|---|---|---|---|---|
| With copies | 193,000 | 5.5 | 0.9 | 0.4 |
| Without | 160,000 | 8.4 | 1.9 | 0.25 |
| With copies, and every read run on the loop's thread | 159,000 | 6.6 | 0 | 0.3 |

These are single runs, each with a sampler beside it. A second batch without copies gave 187,000 and 160,000, with 1.7 cores of
reading. So copies halve the cost of reads, and patching costs the applying thread about a sixth of a core. Pure writes don't suffer,
since a subtree that is only written is never copied: 213,000 sets/s with, 184,000 without.

**Reading on the loop's thread** would save two hops for a subtree that has a copy. The last row is a rough trial, in which misses
ran there too. The loop is the busiest thread in the mix, so it lost. A lone read has little to gain either, as a reading thread
spins: 775 hand-overs of a lock a second, against 725 and 808 in the runs beside it. So I didn't build the version that never waits for RocksDB.

## Patching in place

A patch made a new copy of the whole subtree, 9 KB in the mix. That went unnoticed until [the memtable got faster](memtable.md): sets to
patients whom the mix had just read then ran at 60% of the others' rate.

Since 4070bb9, whose parent copies, a patch appends the node and changes one offset. It clones only a copy that a cursor is reading. And
during a write, a reader now goes to RocksDB only if the write touches what it reads, not for any write to the subtree.

| Two runs each, in turn, beside other work | Sets/s after the mix | Mix, 400 sessions |
|---|---|---|
| Copy on each write | 178,000, 164,000 | 171,000, 172,000 |
| In place | 257,000, 243,000 | 190,000, 173,000 |

## Removed

It showed no gain under the clinic, and [was deleted](storage-cuts.md). [A later trial](hot-records.md) confirmed what that costs the mix.
