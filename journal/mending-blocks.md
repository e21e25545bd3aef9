# Bad blocks are mended from parity, not from a peer

**Problem.** One bad block cost its server a copy of the whole store: 3 to 9 hours at 2 TB. If every server had one, nothing was mended. And nothing looked for them.
The plan was to fetch the block's keys from a peer. Working that through found three obstacles.

- **A peer has the wrong moment.** The applier meets the block at entry *i*, in an increment, say. Its peers have applied that increment, and the old value is gone.
  So the server must jump to the peer's entry *j*, and take every key written in between, with the sessions, locks and merges, while views pin the old state.
- **A block's range is not small.** Servers compact apart, so a peer can give only the merged keys between the block's bounds. A block of level 0 is 8 KiB of a table
  of 64 MiB that spans the tree. At 2 TB that is 250 MB on average, and a whole global if the block straddles one. A bad index costs the table's whole range.
- **RocksDB 7.8 can't forget a block.** A compaction must still read it, so we would forge an empty one. Its deletions go with it, and killed keys
  come back from lower levels unless a range deletion lands in the same durable step.

| Option | Verdict |
|---|---|
| The range from a peer | Not built, for those reasons. |
| The same bytes from a peer | Servers share tables only until they compact them. |
| Reed-Solomon parity, by ISA-L | Debian has no static ISA-L, and the program is one static file. |
| **Three rows of XOR parity beside each table** | Chosen. |

A table never changes, so parity gives back its very bytes. There is no point in the log, no resurrected key, and no difference between data, index and filter. Only bad blocks are written, and
only once the whole has its checksum, so a crash midway is harmless. It works within the read that meets the block, on any number of servers at once.

Each block goes into one cell of each row. A cell with one bad block gives that block, which may free other cells. These are the shares of 4,000 random sets of bad blocks
that could be mended in a table of 64 MiB, in a model of each layout:

| Layout | Cells | 2 blocks | 10 | 40 | 100 |
|---|---|---|---|---|---|
| One row | 192 | 99.4% | 80% | 1% | 0 |
| Reed-Solomon, 3 for each of 64 stripes | 192 | 100% | 100% | 79% | 0.2% |
| Three rows | 192 | 100% | 100% | 99.7% | 98% |

**Cost.** Parity is 1.27% of a full table, and at most 384 KiB and 0.1% of a small one. For 64 MiB it takes 31 ms of CPU, where the checksum alone took 5. Mending that table took 125 to 160 ms on a busy machine.
With a bad block in every table of three stores of 3.2 GB, the clinic's peak had p99s of 4.0, 5.0 and 30 ms for a view, an open and a save, against 4.3, 5.2 and 20. In all 145 tables were mended, and no server stopped.

**Traps.**

- A second try of a block would come from RocksDB's read-ahead, which still has the bad bytes. So the linker wraps that too, and the second try goes to the file.
- RocksDB's footer has no checksum. So a table's last two blocks are compared with the parity's label whenever it is opened.
- A table's number can be used again after a crash, and a small table's parity is a whole copy. So old parity is deleted before a table is written.
- Tests that damage a store must now destroy more, and pause the scrub, or it finds the damage first.

**Still open.** A table that is gone, or has lost more than a stretch of 252 KiB, costs a whole copy. So do the MANIFEST and Raft's own log, which are under 0.1% of 2 TB.
A copy could keep those of the old store's tables whose checksums its source lists, but that pays only in the days after a restore.
