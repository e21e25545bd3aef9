# Numbers, stepping and reading extracts

## An increment is exact or fails

M cuts both operands and the sum to 18 digits. A counter at 1E18 then stands still without a word, and a small
dose added to a large total vanishes. The choices were to copy M, to keep more digits, or to refuse. More digits
would store values that a GT.M program reads back as other numbers. So Larch refuses, also when an operand alone
has a 19th digit. The price is that an M program which relied on the cut now gets an error.

## Stepping over a child, or seeking past it

A page of children must get past each child's subtree. A seek always does, and stepping is cheaper when the
subtree is small. Measured from Python with the cache off, walking 20,000 children, in µs a child (best of five;
32 cores at a load of 45, so differences under 1 µs are noise):

| Nodes under each child | Always seek | 8 steps, then seek | Always step |
|---|---:|---:|---:|
| 1 | 4.55 | 1.94 | 1.02 |
| 4 | 4.64 | 2.85 | 2.01 |
| 50 | 7.44 | 8.08 | 13.02 |

Always stepping has no bound: one child may hold millions of nodes. Eight steps keeps most of the gain. The other
columns are `kStepsBeforeSeek` in `src/tree/reader.cpp` set to 0 and to a million.

## What a bare number in an extract means

The first parser evaluated it as M source does, so `007` loaded as `7`, and a 23-digit identifier was an error.
That was a wrong guess: GT.M's `mupip load` keeps the characters, in subscripts too. Extracts now follow `mupip`,
and the command line and the shell follow M source.

Two more silent misreads showed when sample files were rewritten as editors and failed exports leave them. An empty
file loaded as zero nodes, and a GO file padded with blanks loaded padded values. Both are now refused. CR-only and
UTF-16 files are refused rather than converted, since values are raw bytes and a conversion would be a guess.

Seven real VistA exports (117,042 nodes) were loaded into both Larch and GT.M V7.0-005. The two extracts were the
same after the header, and GT.M loaded ours and gave it back unchanged. The one failure was GT.M's: `mupip load`
stopped, reporting success, at a 1.2 MB line of its own extract, though it took one of 0.9 MB.

The ZWR fuzzer, seeded with small extracts, ran 1.8 million inputs under ASan and UBSan and found nothing.

## How hard a load should push

Other sessions' writes queue behind a load's batches in flight. Two million nodes on three local servers, while
another session set one node over and over; the median of three runs, at a load of 45 to 53 on 32 cores:

| Nodes in a batch | Batches in flight | Nodes/s | The other session's p50, ms | Its p99, ms |
|---:|---:|---:|---:|---:|
| 64 | 16 | 140,000 | 5.6 | 21 |
| 1,024 | 2 | 196,000 | 9.0 | 21 |
| 1,024 | 4 | 299,000 | 11.7 | 31 |
| 1,024 | 16 | 464,000 | 22.2 | 64 |
| 4,096 | 16 | 332,000 | 41.7 | 138 |

The first and last rows come from an earlier series, in which 1,024 by 16 gave 365,000 nodes/s and a p99 of 76 ms.
I had expected the size of one batch to decide the wait; it follows the nodes in flight. No setting is both fast
and unfelt, so the default, for migrations, is 1,024 by 16, and `--gentle` is 1,024 by 2.
