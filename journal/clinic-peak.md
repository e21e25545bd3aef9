# The clinic's peak did not fall in 0.4.0

**Problem.** Three searches each put 0.4.0 at 831,000 requests/s and 0.3.0 at 985,000, with ranges that didn't overlap. We suspected the check
of each set for escrow, the packing of fills, and the gaps in them. All runs are on 32-core virtual machines that ran nothing else.

## Fixed loads

Each build had three fresh clusters, in turn, and each cluster three trials of 1.5 s at each load. These are the medians of the nine p99s, in ms, with their ranges.

| Requests/s | 900,000 | 1,050,000 | 1,200,000 |
|---|---|---|---|
| 0.3.0 (bc0678a) | 3.5 (2.9 to 5.8) | 6.7 (4.0 to 9.7) | 9.7 (5.9 to 16.0) |
| 0.4.0 (3f29f5c) | 4.3 (3.4 to 5.6) | 6.7 (5.2 to 8.9) | 9.2 (7.1 to 12.6) |
| 0.4.0 without gaps | 4.3 (2.8 to 6.6) | 7.9 (4.5 to 10.5) | 9.7 (7.9 to 13.4) |
| 0.4.0 without gaps or packing | 4.2 (2.8 to 13.9) | 5.4 (3.7 to 8.7) | 9.2 (6.3 to 13.6) |

A 16% loss would move a row by a whole column. A loss of a few percent can't be ruled out: the leader used 4.5% more CPU than 0.3.0's, spinning included, and 1% less in the last two rows.
In a profile at 700,000 requests/s, the check for escrow took 0.65% of the leader's core thread, and cutting packed fills back 0.4%.

## The search again

`bench/compare.py --baseline none --peers --rows clinic`, eight times each, in turn. The figures are thousands of requests/s. In brackets are the
seconds that the virtual cores waited for the host, in a run of about a minute.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 12 (63) | 80 (113) | 708 (16) | 702 (15) | 704 (0.3) | 997 (0.4) | 843 (0.5) | 630 (3) |
| 0.4.0 | 40 (112) | 3 (90) | 290 (25) | 770 (9) | 895 (0.6) | 831 (0.4) | 703 (3) | 695 (0.3) |

**The cause is the search.** Near the limit the p99 rises slowly with the load, and varies twofold between trials. One slow trial at 905,000
confines the result to 830,000 or less, and a failed confirmation takes off 15%. Both releases gave a p99 on either side of 5 ms there.

**The choice** was to change neither the product nor the search, which the peers' figures also come from, and to give the spread beside the figure.
To compare two builds, use fixed loads. The wrong guess was that three searches could show a difference of 16%.
