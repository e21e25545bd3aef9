# Moving in by building tables

**Problem.** A load through the log made 325,000 to 560,000 nodes a second, at 17 µs of CPU a node in all, and wrote each byte five times. The leader's loop
caps it near 800,000. A hospital's 55 billion nodes would take 31 to 47 hours, with the hospital stopped.

**The roofline.** A clinic node is 55 bytes of ZWR, and 34 in a table. Parsing, checking, encoding and compressing it cost 0.73 µs, so 32 cores allow 44 million a second.
Our disk read 2.3 GB/s for `dd`. Moving as much in reads and writes together allows 26 million, and a quiet machine made 28. One that reads 690 MB/s and writes 470 allows 6.6. So the disk is the limit,
and the parser was left as it was. Unsorted nodes move 157 bytes, not 89.

[The last section](#on-a-quiet-machine) has the results on a quiet machine. Figures below are single runs on 32 cores with a load of 40 to 90.

## Where the tables go

| Option | Verdict |
|---|---|
| Ingest into running servers | Every replica would need the same files at one log entry, and RocksDB 7.8 can misorder level 0 when it ingests. Not built. |
| Write each server's folder | It would repeat what `restore` knows of certificates, founders and fences. |
| **Write a backup** | Chosen. It can be checked, compared and copied before any cluster exists. The one ingest is into an empty store. |

Two things that the log does on the side had to be done here too. The backup stands at entry 1, since at 0 a wiped server would replay the log and think itself whole.
And the state machine keeps the longest and deepest key of each global, so that a large merge needn't read its source. Without those rows a merge could make an illegal key.

## One file on many threads

The parser has state: GO or ZWR, which line of a GO pair is next, whether a byte has shown the character set, and the count that the header promised.

| Option | Verdict |
|---|---|
| One thread for each file | 1.7 million nodes a second on VistA, however large the file. Pipes still get this. |
| One thread cuts nodes out, and others parse them | A second copy of the rules, and all bytes pass one core. Not built. |
| **Guess, and check** | Chosen. A piece starts the real parser 4 KiB early, and counts only if the piece before it ended at the same byte in the same state. Otherwise it is read again. |

So a wrong guess costs only time, and an error always has the serial parser's words and line. A GO file whose values all look like references defeats guesses, and is partly read twice.

## Order

Each thread writes as it reads while keys rise, and otherwise sorts what its memory holds. Series that overlap are then merged by ranges of keys, and the newer wins.
A table is rewritten only if a seek finds another's key inside it. Overlapping bounds alone would have one small file of corrections rewrite everything.

| Input | Nodes | Seconds | CPU a node, µs | Written, in backups | Resident MB |
|---|---|---|---|---|---|
| The clinic, one sorted file | 61 million | 3.6 | 0.73 | 1.0 | 186 |
| The clinic, 16 unsorted files | 61 million | 14.2 | 1.41 | 2.0 | 1,201 |
| Real VistA, from `mupip extract` | 5.4 million | 1.3 | 0.70 | 1.0 | 126 |
| The same, by a pipe | | 3.2 | 0.56 | 1.0 | 24 |
| Its lines shuffled | | 3.0 | 2.1 | 2.5 | 398 |
| Shuffled, with `--memory 64MiB` | | 4.5 | 2.2 | 3.7 | 92 |
| VistA's 2,511 source files | 6.9 million | 2.9 to 13.5 | 1.4 to 2.7 | | |

Nothing was tuned to VistA. Its nodes take 12.7 bytes each, and in the four forms of the extract they came back byte for byte. Small files wait for one sync each.

## Resuming

Results are taken in order, so one record can say how far the load has come, and any table that it doesn't name is rubbish. A mark for each piece would lose less in a kill,
but must know how the file was cut, and so with how many threads. A file is known by its inode, size and two times. Hashing it would mean reading terabytes again.
Shuffled VistA came out right after two kills, and after a full disk in reading and another in merging.

**Left undone.** Zstandard would save a quarter of the last level, at twice the CPU for a cold seek. Following a running GT.M's journals is not built.

## On a quiet machine

```sh
ninja -C build product clinic_zwr && bench/storage/moving_data.py --dir NEW --patients 1000000
```

| | Real: 0.47 GB, 13.5 million nodes | Real: 4.7 GB, 135 million | Extrapolated: 2 TB, 58 billion |
|---|---|---|---|
| `load --to`, one sorted file | 0.7 s | 4.9 s, or 28 million nodes/s | 35 minutes |
| The same, of 16 unsorted files | 1.3 s | 17.3 s, or 7.8 million | 2 hours or more |
| `restore`, of all three | 1.0 s | 15.0 s | 36 minutes for each |
| `extract --from` | 0.9 s | 6.7 s | 48 minutes |
| `extract` of one global from the cluster | 1.0 million nodes/s | 1.1 million | 15 hours for all |
| `verify`, idle | 1.7 s | 13.4 s | 1.6 hours |
| `dd` of the same three stores | 0.7 s | 6.1 s, or 2.3 GB/s | |

The disk sets these times, except those of the unsorted load and the extracts. Real VistA's nodes take a third of the room, so a terabyte of them needs three times the CPU.
At 80,000 requests/s on the smaller store, the clinic's p99 for a view, an open and a save was 3.6, 5.5 and 23 ms alone, and 3.3, 3.9 and 27 beside verifies.
Under such load `verify` slows down, at worst to 35 hours for 2 TB.
