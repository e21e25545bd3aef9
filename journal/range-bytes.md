# Sending fewer bytes for a range

**Problem.** Three servers missed the headroom goal while each follower sent over 40 MB/s of ranges, and we blamed those bytes.

All figures are from one 32-core machine with other work on it (load average 22 to 36). The clinic ran at 270,000 requests/s on 100 agents, which
is each agent's rate at the goal. It had 260,000 patients, after 400,000 saves. Each figure is from one run, of 9 or 30 s after 10 s of warm-up.

## Where the bytes went

Ranges took 117 bytes a request. Of those, 84 were charts fetched by a read and 30 by a lock call, which is about 16 KB a view and 9 KB an open.
Dictionaries, orders and queues took 2.

- An action reads at most 67 of a chart's nodes, and under 30 on average: about 1.5 KB.
- Keys were 40% of a fill, and lengths and flags 7%. In seven exports of VistA's reference tables, keys are 25 to 90%.
- 37% of the bytes were nodes that the same agent had been sent before.

## The options

Commit 08a75f9 has a switch between these, and 785a05b takes it out. The CPU is that in `perf` stacks that read, pack or install a fill.
Runs differ by about 0.1 µs, and a request costs the three servers 16 to 30 µs in all, with their spinning.

| For each request | Bytes | Servers, µs | Agents, µs |
|---|---|---|---|
| As in 0.3.0 | 118 | 0.78 | 0.22 |
| Shared key prefixes | 74 | 0.91 | 0.33 |
| Prefixes and LZ4 | 71 | | |
| Prefixes and zstd | 56 | 1.17 | 0.37 |
| Prefixes, and only the ends of long lists | 26 | 0.86 | 0.22 |
| **Those and LZ4** | 25 | 0.91 | 0.25 |
| Those and zstd | 21 | 1.15 | 0.31 |

On a freshly loaded database, whose popular charts are shorter, the choice gives 19 bytes against 63.

The clinic's values are random letters, so it can't judge a compressor. This is how many times smaller whole fills of 7 to 8 KB become:

| | Prefixes | LZ4 alone | **Prefixes and LZ4** | zstd alone | Prefixes and zstd |
|---|---|---|---|---|---|
| The clinic's charts | 1.6 | 1.5 | 1.6 | 1.9 | 2.1 |
| The same with random bytes as values | 1.6 | 1.4 | 1.6 | 1.5 | 1.7 |
| Six VistA exports | 1.2 to 2.1 | 2.4 to 3.2 | 2.6 to 4.2 | 3.2 to 4.9 | 3.4 to 6.0 |
| VistA's DRG grouper | 4.7 | 6.5 | 16 | 17 | 25 |
| Packing a chart in a loop, ns a byte | 0.6 | 1.5 | 1.2 | 5.1 | 3.2 |

**zstd** was our first choice, from that table. In a server, whose caches are cold, it cost about 50 ns for each further byte that it saved.
LZ4 costs next to nothing, and about halves real data again.

**Sending only what changed** in a recalled chart was not built. It could save at most the 37%, or 16% of what the ends leave.
Agents would have to keep recalled charts, and to send a checksum for each piece.

**Learning the ends.** An agent doesn't see the reads that clients answer from copies. To learn from misses would cost every agent a round trip for
each doubling, and on 1,000 machines an agent sees under 50 actions a minute. To withhold copies would slow each watched view. So a trial
fetches the chart whole and withholds only the middle. No read missed in a gap in any of these runs. The price is a slow start: we estimate 90 actions for each agent.

**One lease for all parts.** With a lease for each end, a save would wait for two recalls: it writes the newest entry, and later the header.

**The wish is in the checksum.** Releases before 0.4 hang up on a new field. A handshake would have to cover agent, follower and leader, in every mix.
A checksum that doesn't match is harmless to all of them.

## What it did not gain

**A wrong guess.** Bytes were not what filled those links. With their 60,000-byte packets, an echo test sent 160 MB/s without queueing, while 40,000
packets a second queued whatever their size. This change saves packets only where they are smaller than a fill.

Nor does it save CPU on one machine. Packing costs the servers 0.09 µs a request, and loopback gives back about 0.03. It pays on a link that costs over 1 ns a byte.
The server still reads the whole chart: its seeks already cost more than its steps, so we did not try to seek past the middle.

At 80,000 requests/s on four agents, five pairs of runs gave a view's median as 0.34 to 0.38 ms before and 0.32 to 0.39 after.
The first version copied each end to the client by itself, at one more exchange for each long chart. They now go together.
