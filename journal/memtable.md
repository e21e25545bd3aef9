# A B+ tree as RocksDB's memtable

**Problem.** Durable writes stopped at about 190,000 a second. In a profile of the leader, the thread that fills the memtable had
30% of all samples, three quarters of them in the skip list's search. Each step follows a pointer to memory that no cache holds.

**Options.**

| Option | Result |
|---|---|
| Smaller memtables, insert hints, huge pages | A tenth at most; see [batching](batching.md) |
| Several threads inserting | Not built. The misses stay, and a server has four cores |
| Our own write-back table in front of RocksDB | Not built. Range deletes, views and checkpoints would all need a second implementation |
| `absl::btree` behind a lock | Not built. A reader that lost its core would stop the writer |
| **Our own B+ tree behind RocksDB's `MemTableRep`** (2dd071b; its parent has the skip list) | Below |

4,096 sessions setting, in the layout of `bench/compare.py`, in turn, while other work used 11 other cores:

| | Sets/s | p99 ms |
|---|---|---|
| Skip list | 201,000, 190,000 | 30, 31 |
| B+ tree | 280,000, 292,000 | 21, 21 |

The applying thread alone (`apply_bench`, 0.1.0 and 7f12e2b in turn three times) went from 200,000 to 252,000 scattered sets a second to 575,000
to 724,000, and from 33,000 to 38,000 saves to 44,000 to 48,000.

**Why it can be simple.** A memtable has one writer, and never removes an entry or frees a node. So a reader needs no lock and no
reclamation: it checks a leaf's version and the tree's count of splits, and starts again if either moved. A leaf's upper bound is
the next leaf's first entry, so there are no links between leaves. A node keeps 16 bytes of each key, after the prefix that its bounds
share. Eight would not tell apart the fields of one chart.

**The price.** About 35 bytes an entry where the skip list takes 11, and two tricks in `storage/memtable/memtable.cpp`. RocksDB's arena has no
public header, so an iterator looks after its own memory. And `MemTableRep::Get` never frees the iterator that it asks for. Both
need a look when RocksDB's version changes. Nothing on disk changes.

**Wrong guess.** I expected the gain to carry over to writes that follow the mix, and it didn't: 175,000 a second. The limit there was
the patching of [hot copies](hot-store.md), which the skip list had hidden.

With the tree, write-behind still pays: 272,000 sets/s with it and 219,000 without (medians of five).
