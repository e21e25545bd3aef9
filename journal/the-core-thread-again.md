# Less work for each action on the leader's core thread

**Problem.** With real M the core thread took about 400 µs for a hospital action, where [8,000 a second](cost-of-an-action.md) leave it 124.
News was the part that grew with the agents. **The goal is missed.** These changes take about 95 µs off, and leave about 320.

## Method

The hospital's mix: 500 terminals, 20 agents, 10,000 patients, 2 ms links and one server down, on a 32-core EPYC that ran nothing else. f4c691d5 and cc713676
ran alternately, three times each, for 6 s. Figures are µs an action with the kernel and without spinning, from `perf record -g -e cpu-clock`.
No machine had instruction counters.

Offered 5,000 actions a second, the older carried 1,775 to 1,844 and the newer 1,815 to 1,872. The machine also ran the 500 processes, and the core thread
worked for only three quarters of its time, and then for three fifths. So **this did not saturate it, and shows no gain in throughput.**

| Part | Before | After | By which change |
|---|--:|--:|---|
| Trimming fills | 54, 33, 55 | 10, 14, 14 | One memory of writes |
| Adding writes to news | 45, 37, 36 | 22, 21, 22 | Shared ranges, and the B-tree |
| Finding whom a logged write touches | 17, 15, 17 | 13, 12, 11 | The same two |
| Sending news | 13, 12, 12 | 3, 2, 2 | No copy, and one encoding |
| The gate | 18, 14, 14 | 5, 6, 7 | Filing on demand |
| The heap | 25, 21, 24 | 20, 19, 20 | |
| Waking other threads | 43, 45, 43 | 43, 37, 39 | |
| All but claims | 351, 278, 331 | 260, 227, 252 | |
| Claims | 61, 146, 97 | 66, 78, 130 | They vary with the lines at headers. |
| **All** | **411, 424, 428** | **326, 305, 382** | |

## Each change

| Change | Why | By itself, in a loop |
|---|---|---|
| `SpanIndex` is a B-tree, and was a treap | Searches were the largest item of a flat profile. A bound's length is now among its numbers, so equal keys need no `memcmp`. | A search among 50 spans: 98 → 80 ns. Among 1,000: 191 → 135. Among 50,000: 1,700 → 460. To erase and insert: 436 → 399, 635 → 554, and 3,170 → 1,930. |
| A span is filed once for all who hold it. A write is encoded once, and a link's backlog is read once for each message. | Each holder had cost an entry of its own, three look-ups and two strings. | An update to a header, with 20 agents: 130 → 50 ns. With 300: 235 → 35. With 1,000: 619 → 44. |
| `Outbox::give` moves its message | It had no override, so every news and answer was copied whole. | |
| A fill asks `LatestWrites` what was written while it was read | It had decoded every write since, so its cost grew with the load and with the readers' queue. Leases already asked there. | |
| `WriteIndex` files a write only when somebody asks | Only leased reads ask, and M makes few. | |

## The agent's thread

One agent with 1,000 terminals took 1,350 µs an action, in a single run on a crowded host. Ringing its clients' bells and reading theirs was 500 of that.
So it carries about 700 actions a second by arithmetic, where each of a large site's 20 needs 400. We did not saturate one.

In the runs above, whose caches were cold, one of the 20 took 2,600. There `memmem` was 420 and 530, in the search for [pointers](following-pointers.md): it can't skip far
with a part of five digits. `has_substring` takes 1.5 µs for 16 KB, where that took 5.5. The agent also uses `WriteIndex` now, in place of filing that took 60 µs an action.
Neither gain was timed in the hospital.

## What lost, or was not built

- **Another thread frees commits, and their memory is fetched ahead** (6bcc9441, reverted). Beside each newer run above, the heap fell to 11, 11 and 11, and
  all but claims to 231, 215 and 232. That is a real 6% of the thread, but the trial had no bound on its queue, and adds a thread to a leader whose eight cores are full.
- **A thread that wakes the others.** It helps only while it may spin, and then they spin too. A full core thread also takes longer turns, and so should wake less for each action.
- **Dropping unread ranges sooner.** An update now costs a server 50 ns and an agent under 2 µs. To fetch the range again costs a reader hundreds, and a user a trip.
- **One search for a write, and not two.** To match what applied against what the first search found takes hundreds of comparisons, where the second search takes about 10 µs.
- **Link-time optimisation and huge pages** had [lost before](wake-ups.md#no-gain).

**A wrong guess:** that trimming was small. It took 5 µs on a lightly loaded leader, and was the largest part of news on a busy one.
