# Reading all of a large store

**Problem.** At 2 TB, `verify` would take 10 to 16 hours, and gave up at 12. `extract` would take 32, and lost its view after one.

Figures here are single runs of three servers on one disk and 32 cores, at a load of 40 to 75. [Sizing](../docs/sizing.md#how-long-jobs-take) has quieter ones.

## Views

| Option | Verdict |
|---|---|
| No limit on age | A forgotten walk would keep replaced tables until the disk was nearly full. |
| Each server keeps a view while it is read there | Followers see no reads, so a failover after an hour would end the extract. |
| **The reader renews it through the log, each minute** | Chosen. An extract that was read for 61 minutes failed after 133,609 of 200,003 lines, and now ends whole. |

## Verify

Replicas cut their tables in different places, so a hash of each range needs ranges that all agree on. A sum of each node's hash needs none, and each server cuts at its own tables.
It detects accidents, as before, and not forgery. Sixteen iterators of one instant take the ranges in turn. The old digest made 1.0 million nodes a second, and this one, with the check, 7.3 on each server.

The tables are still read twice: first against their checksums, since a block beyond mending would stop a server that met it in the digest. So twice the disk's time is the floor, not the ceiling that we aimed for. It took 2.5 times, and 2.2 on a quiet machine.

**What failed.** We thought that the lowest priority would protect the clinic. At 20,000 requests a second, a save's p99 went from 24 ms to 327, and its median from 11 to 172.

| Option | Verdict |
|---|---|
| A fixed rate | Wrong for every disk but one, and for an idle night. |
| I/O priorities | NVMe and virtual disks usually have no scheduler to honour them. |
| **Follow the log's syncs** | Chosen. A scan slows down while over a fifth of them pass their usual 90th percentile. On a noisier machine, the p99 went from 82 ms to 75, and the median from 19 to 35. |

It watches only the log's disk, which is the store's too. It doesn't notice slower cold reads by themselves, nor what the digest pushes out of the page cache.

## Extract

| Option | Nodes a second | Verdict |
|---|---|---|
| From the cluster, by one view | 0.8 million | Kept, for subtrees. |
| From the cluster, by ranges | Not built | Every byte would still cross the leader and an agent twice, beside the clinic. |
| **From a backup, by ranges** | 5.2 to 8.5 million | Chosen. A backup is incremental, comes from a follower, and doesn't vanish in a restart. |

The count must lead the file, so there are two passes. The first also cuts the tables' ranges into parts of 1 MiB, so that the second holds little text while it waits for its turn.
