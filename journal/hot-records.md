# Reads of hot records, after the cuts

**Problem.** `larch bench mix` carried 147,000 requests/s within a p99 of 5 ms, where 0.5.0 carried 308,000. A fifth of its requests write to the hottest patients, so no cache helps,
and every read goes to the leader. At a fixed 400 sessions the gap was only about 30%. The rest is the search: our p99 lay just at the limit, so it fell far back.

**My wrong guess** was the strikes for each record, which [the new policy](records-and-holes.md#what-went) had dropped. Profiles of the leader showed four causes:

| Cause | How it showed |
|---|---|
| [`HotStore` is gone](storage-cuts.md) | A read takes 7.5 to 10 µs in RocksDB, and the readers' CPU had doubled. |
| A read job had grown to about 700 bytes | It was moved nine times, through deques that allocate for each one. |
| A lock holder's bookkeeping was behind three pointers | With a copy of the lock's name, it was a tenth of the leader's thread under the clinic. |
| A file in debt is filled for a streak of three reads in one record | Scattered reads make that streak by chance, nearly always in the hottest record. Its range came in about four pieces, so recalls were up to four times 0.5.0's. |

**Method.** The hosts' speed drifts by a third within minutes, so runs in pairs misled me. All variants' clusters now stay up together, and trials of 0.8 s go round them in random order.
The machine has 32 otherwise idle cores, pinned as in `bench/compare.py`. Each figure is the median of one set of trials, and there were three sets.

## The options

b9ebab2 has the last five behind switches.

| The mix, 400 sessions | Thousand requests/s | p99 ms | The clinic at 700,000/s, p99 ms |
|---|---|---|---|
| 0.5.0 | 191, 218, 239 | 4.6, 3.6, 3.9 | 3.9, 3.7, 3.3 |
| **Jobs by pointer (67d37e7), and flat bookkeeping (0502345)** | 187, 171, 183 | 5.9, 5.5, 4.9 | 4.5, 3.7, 3.0 |
| And the streak that a fill needs grows with the file's debt | 173, 182, 212 | 5.1, 4.5, 4.0 | 4.1, 3.9, 3.5 |
| That, and a backlog wakes more readers | 179, 203, 229 | | |
| That, and `HotStore` again | 219, 219, 266 | 4.1, 3.3, 3.1 | 3.8, 3.4, 2.8 |
| That, and pinned index partitions with a hash index in each block | 178, 196, 219 | | |
| That, and huge pages | 192, 199, 195 | | 4.1, 3.5, 3.3 |

Flat hash tables in the index of leases were part of 0502345, and had to go again (1859182): their order depends on addresses, so the simulator's seeds no longer replayed.

On a busier machine the pointer alone took the mix from 120,000 to 138,000, against 0.5.0's 172,000.

- **`HotStore` is the only one that closes the gap, and it stays out.** It knows only records at the first subscript, takes a quarter of `memory`, scans on the applying thread, and is 400 lines.
  Under the clinic it is within the noise, since agents answer those reads. If real sites turn out to read uncacheable records this much, bring it back for records at any depth.
- **The growing streak was rejected** though it cut the recalls from 1,200 to 430 a trial. A view of a chart in a file in debt would then take seven trips, and a test rightly holds it to four.
- The other three are within the noise.

## Chosen instead: the same record needs twice the streak (312baab)

A real view moves on to another chart, and a chance streak comes back to the same one. This rule costs one word for each file. By itself, on another machine:

| | Thousand requests/s | p99 ms | Recalls in a trial |
|---|---|---|---|
| 0.5.0 | 330, 252, 230 | 2.6, 3.3, 3.8 | 670, 560, 470 |
| Without it | 195, 200, 236 | 5.0, 4.7, 4.7 | 2,020, 1,350, 1,280 |
| **With it** | 219, 219, 215 | 4.2, 4.0, 4.3 | 690, 770, 730 |

## Left: plain sets cost the leader more

With 1,024 sessions of `larch bench set`, interleaved trials gave 216,000 to 231,000 a second against 0.5.0's 310,000 to 332,000. Longer runs on another machine gave 188,000 against 217,000.
I first blamed compaction, which only today's code ran in a profile of 4 s. Over 16 s both did. The leader's thread is the limit, and taking in a request costs it about a third more.
That is spread thin: the request is encoded twice more just to learn its size, for `LargeWrites` and for escrow, and frames now have open records and lanes. Passing the frame's size along would save about a tenth. It was not built.
