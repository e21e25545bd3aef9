# One memory of writes, and no second thread in a commit's way

**Problem.** [The leader's core thread](cost-of-an-action.md) has 124 µs for a hospital action, and should take under 60. With real M at
1,000 actions a second it took 430, with the kernel. Of that, leases were 105, claims 78, waking other threads 60, and checking and filing
commits 72. Readers took 1,430, the applier 110 and the store's writer 130. This entry is about all but leases and claims.

**The goal is missed.** A commit's own path now takes 25 µs at saturation. But with real M, on a host at a load of 96, the whole thread still took 396:
claims about 110, sleeping and waking 80, and news 55. Nothing has driven all three to saturation together.

## Method

Real M can't saturate a leader here, and one that isn't saturated pays for each wake-up and each entry alone. So we recorded the requests that applied in
one run of the mix, and played 24 renamed copies at once, straight to a leader with one follower (c9b78dc9, reverted). Each copy keeps the log's order, so its
guesses hold. That leaves out claims, refused commits and reads, and its reads are dated later than real ones, which makes them cheaper to check.

Figures are µs an action with the kernel, from `perf record -e cpu-clock`, with data in memory. They are **single runs on a shared host** at a load of about 32.
The core's first two columns run the same code on that thread, so they show the noise.

| | Before | Trails (ec653970) | One memory (12a28915) | No scouts (03b33bcf) |
|---|--:|--:|--:|--:|
| Core thread, without spinning | 75 | 62 | 39 | 25 |
| Of that, checking and filing | 36 | 32 | 11 | 9 |
| Store's writer | 67 | 39 | 42 | 37 |
| Scouts | 64 | 40 | 44 | 0 |
| Applier, with spinning | 75 | 66 | 65 | 86 |
| Actions a second | 4,900 | 6,300 | 7,600 | 8,600 |

In the last column an entry held three times as many commits, which may explain 6 µs of the core's gain. The applier's own work there was 54.

## The roofline

By arithmetic, not by measurement: a commit has 22 spans to file in five chains each, 235 to check, and 1.2 KB to log. That is about 300 cache
lines, most of them from another core, so 3 to 6 µs if their misses overlap. Each turn of the loop adds up to three wake-ups of 5 µs, shared by its actions.
So a commit's path could take about 10.

## One memory

Each write was filed for reads, for commits and for escrow as it was logged, and again as it applied. `LatestWrites` now files it once.

| Option | Why |
|---|---|
| File only what applies, and search the unapplied inputs one by one | A read would pay for every write in flight. Not built. |
| Let the leader skip the applied index, and build it when it is deposed | By arithmetic that stops a server for 130 ms. Not built. |
| **File it as it is logged, and take it back if it writes nothing** | Applying costs one step for each request. |

A merge, or a commit in parts, is logged by a rough span. What it really wrote goes to a second window, which is searched only when a check meets that span.
The window never forgets an unapplied write, so fills need no pins.

The carriers now work out a commit's spans and their hashes, and group its reads by global. The core passes over a group whose global nobody has written,
and no longer rewrites each read's date. That took checking from 8 µs to about 1. With real M's older dates it is still 11.

We didn't shrink the commit. Its reads are 3 KB, which costs the carriers 15 µs and the core little. Escrow closes by itself at these rates.

## Trails were in the readers' way

I expected the readers' time to be in the store's seeks. A quarter was one mutex, and most of the seeks were needless.

A run guesses that its new record is absent. The scout found that span empty, and left a trail. The record's nodes then cut the trail into slivers, one between
every two. So a reader took the trails' lock at each step, and sought again at each node. Now a trail without deleted keys goes whole when a key is set in it,
and a cursor asks once for each stretch that has none. A test reads 200 such nodes with one seek.

With the recorded fills and claims played too, readers went from 2,000 µs to 790, in single runs at a load of 60. Some of the first run's reads
reached the disk, so that overstates it. Once M took no leases, the leader's took 160 to 190 with real M.

## A run's commit waits for no other thread

Nearly half of all commits waited for a scout, 310 µs each, to learn that a guess was cheap. Once reads reached the disk, 15,770 of 18,582 also waited for a warmer.
Both waits lay inside a turn at a header.

A run guesses and kills where somebody has just read. So one with at most 32 guesses is now logged at once, and its keys are warmed while it commits, as on
a follower (0600a556, not timed). **The price** is that one such commit can stall the applier. After an apply of over 20 ms, runs wait as before for fifty times as long.
We have not measured this on data that is larger than memory.

That removes the largest of [the small steps beyond a commit's hops](cost-of-an-action.md#a-commit-beyond-its-hops). The others are about ten wake-ups of sleeping
threads, and remain.

## Next

- `Claims::obstacle_of` searches the line again at each look: 57 µs with real M. A claim's questions are unpacked twice on the core thread.
- News searches the subscribers' ranges when a write is logged, and again when it applies.
- Half of the applier's work is the seeks of guesses.
