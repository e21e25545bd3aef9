# The server follows pointers

## The problem

On many machines nearly every chart is cold, and a view is a chain: a name gives a patient, the patient gives orders, and an order gives a drug.
Each link was a round trip. The hospital's view on 50 agents made 5.7 in a row. [Trails](fetching-ahead.md) didn't help, since they needed three misses of one session in one loop.

Those misses also looked like a dictionary's, so each view earned eight fills of 128 KiB. The hospital fetched 89 KB an action, and a view of five orders of 100 bytes moved 436 KB.

## Wide fills must be read

One wide fill is now a *sample* of a file. Each other piece of it that gets read counts as sixteen misses, and more follow only while the sum is above zero.
So a file comes whole once about a sixteenth of its reads land in what is held, which takes one sample for 2 MB. A long run of scattered misses takes another sample whenever it doubles.
This replaced both the eight fills and far agents' bets.

| By itself: the hospital on 10 warm agents, one run each | KB an action |
|---|---:|
| Before | 27 |
| A first try, which counted the missed record's own piece as a hit | 34 |
| Without that, but any eight falling numbers still earned a fill | 25 |
| **Sweeps only lift the allowance** | 11 |

The view of five orders fell to 8 KB. The hospital's 13 MB of orders are near the threshold, and some agents still took them whole.

## Options for the chain

| | |
|---|---|
| Run the program ahead on placeholders | It serves only M, and the hospital's lookup raises an error on one. Not built. |
| The agent follows pointers as each record arrives | That is still a trip for each level. Not built. |
| The server learns the rules | It would serve a new agent at once. But it sees no cached reads, so it can't tell what gets read, and it would forget at each failover. Not built. |
| **The agent learns rules, and sends those that apply with each miss** | Chosen. The server keeps nothing, and 0.9.0 drops the field. |

A rule says that a subscript, a piece or a record's own number names a record of some file. Two misses teach one, in any sessions of the agent.
What comes is leased, trimmed and checked against the rights as any fill is, so a bad rule costs only bytes. The simulator's random seeds learn rules by chance, and bring about 50 records each.

The agent follows the same rules through what it holds, and names the records beyond. So a view whose index is cached still makes one fetch.
A session that takes neighbouring pointers is on a *walk*, and gets its next records in batches of 32, which several reading threads can share. That replaced scouts and trails.

## Times

a7b0cba8 and 2ba73146 ran alternately on a quiet 32-core machine, 2 ms from the servers, where a trip takes about 2.8 ms. Other changes lie between them too.

| `bench/m_views.py --only Four --views 25 --pause 0.15`: 40 agents, ms | Before | After |
|---|---:|---:|
| An agent's first view, p50 | 79, 80, 70 | 86, 96, 55 |
| Its second | 64, 63, 48 | 6.5, 6.0, 6.1 |
| From its fourth: p50 | 34, 38, 36 | 3.6, 3.6, 3.8 |
| p99 | 107, 113, 122 | 8.5, 9.9, 8.8 |

| `bench/m_reports.py`, ms | Before | After |
|---|---:|---:|
| Along a list, of 2,000 | 97, 92, 81 | 73, 78, 71 |
| Backwards, by a piece of a subscript | 81, 94, 77 | 72, 82, 86 |
| Two globals and a pointer | 163, 164, 175 | **439**, 138, 140 |
| A file's own pointers | 115, 94, 92 | 88, 92, 93 |
| Half of the entries | 86, 88, 86 | 73, 84, 61 |
| A tenth of them | 495, 485, 488 | 387, 389, 380 |
| A small file | 84, 81, 100 | 84, 83, 110 |
| A small file of tiny records | 32, 28, 34 | 33, 35, 37 |
| Counting | 268, 257, 290 | 249, 283, 282 |
| Lists of five | 458, 456, 472 | 251, 281, 267 |
| At random | 605, 600, 608 | **694, 703, 702** |
| Records that grow | 34, 36, 40 | 21, 21, 21 |

Random reads of a file of 20 MB lose 16%, since fewer wide fills happen to hold them.
The 439 came back in 2 of 44 runs on a busy machine. In the one that we traced, the records that held the pointers had been handed over, so no search found them and the walk never asked again.
Every miss is now tried against the session's walks, and it then came in none of 30.

## Counts

These are single runs on a machine with a load of 30 to 80, so trust the counts over the times.

| The hospital: 50 agents, 41 actions a second | Before | Both changes |
|---|---:|---:|
| A view's misses: p50, p99 | 6, 10 | 1, 4 |
| A save's: mean | 3.1 | 1.6 |
| KB an action | 89 | 9.0 |
| Ranges leased at the end | 72,000 | 19,000 |

These include each agent's first fetches of its dictionaries. On 10 warm agents, following took an action from 11 KB to 1.9, and a view from 4.9 misses to 1.0.

| `bench/m_views.py --agents 8 --views 60`: the leader's reads for a view, and KB | Before | After |
|---|---:|---:|
| Four pointers deep | 7.7, 238 | 1.03, 2.3 |
| Its own number | 3.9, 0.3 | 1.04, 0.3 |
| The newest of a long index | 9.7, 93 | 1.01, 3.2 |
| A chain, in a file of 4 MB that comes whole | 0.6, 32 | 0.7, 59 |
| Names within JSON | 3.0, 0.2 | 1.00, 0.2 |
| A name's first letters | 2.4, 4.0 | 1.00, 4.0 |

An agent's first view of a shape is as slow as before, and its third makes one fetch.

We then wrote thirteen reports in VistA's shapes, of 260 to 1,950 lines. Eleven gained or stayed alike with no change. These are the others, and the largest gains.

| | Before: ms, the leader's reads | After |
|---|---:|---:|
| By date, with order, patient and clinic | 183, 2,568 | 153, 103 |
| The same, but only a quarter lead on | 1,078, 1,271 | 109, 235 |
| Through an index whose subscript is `patient_";DPT("` | 4,385, 1,775 | 175, 118. It was 2,393 until rules had affixes. |
| Sorted in scratch, and then printed | 131, 996 | 375, 104 |

The last is slower because a run now holds its scratch writes back, so the agent sees no pointers until the run commits.

| `bench/m_reports.py --link-kbit 1000 --link-ms 10`, seconds | Before | After |
|---|---:|---:|
| Along a list | 5.3 | 4.5 |
| Lists of five | 101 | 4.4 |
| Records that grow | 7.6 | 1.4. It was 25 until walks fetched only heads. |

## The leader's core thread

Reading and following run on a reading thread, and the rules cross the core thread as one string. What is left there is a lease for each record.
Those beneath a first subscript, as most of VistA's are, shared one tree. They are now found by a hash of the record's key.

| With 600,000 ranges, in µs of the thread's time, the better of two runs | Before | After |
|---|---:|---:|
| To grant and drop 30 records such as `^A(n)` | 35 | 22 |
| Such as `^A(1,n)` | 316 | 24 |
| A write's search: `^A(n,0)` | 0.15 | 0.33 |
| `^A(1,n,0)` | 3.0 | 0.34 |

So the cost still grows with the records, by 0.8 µs each. A filter with no entry for each range would end that, but a recall would then have to name keys. We didn't build it.

## What failed

- **Numbered lists point everywhere.** A chart with entries 1 to 100 has the number of every early patient. A test's agent learnt that, and fetched ten charts for each one read. Such subscripts now teach nothing.
- **A fetch that went ahead of its own miss.** A leader with room for one read took the fetch and refused the miss, which came again and prompted the fetch again, for ever. The simulator found it in about one seed of 500, after 550 had passed.
- **Searching 512 KiB at each miss** took 14% of a busy agent's time. It now stops soon after a likely pointer, which cut that to a third.
- **No copies in advance.** We dropped them with the trails, and a report then asked its agent for every record. But reads of a copy are unseen, so a rule now pays for them from its surplus.

## What it can't do

It can't follow numbers that a program computes or keeps in local variables, nor a pointer that gives two subscripts, unless the first is fixed. A new agent of a 0.9.0 server fetches nothing ahead.
