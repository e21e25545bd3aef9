# Fetching ahead along an index

[Rules that the server follows](following-pointers.md) have since replaced these trails.

## The problem

A report walks an index and reads the record that each entry names. The index comes in wide fills, but its records lie all over a large file, so each
cost a round trip: about 400 a second, 2 ms from the servers, where a local file gives 18,000. Runs don't help, since the program needs each true answer.
The rule for dictionaries made it worse on the wire. It took the scattered misses for a small table, and moved 11 MB for 5,000 records that hold 1 MB.

## Options

| | |
|---|---|
| Fetch the whole file | The dictionary rule does that for up to 3 MB. It can't for a file of gigabytes. |
| Let the program run on with guessed answers, note what it misses, and rewind it | It would follow computed numbers too, but only for M with runs. A report's output ends each try after one record, and a guessed absence raises an error or leads elsewhere. Not built. |
| Teach the agent FileMan's layout | Only one family of programs gains. Not built. |
| **Learn from three misses where their subscripts came from** | It serves every client, and the result is an ordinary leased fill. Chosen. |

The agent doesn't see reads of a client's copies, only the first read of each range. That is enough: it keeps the last ranges that the session touched, and
searches them for the three missed subscripts. It then tests the rule against the past, by counting what it would have fetched in vain between the first
pointer and the third. Each fetched record's first read tells how far the reader has come. A pointer inside a record of one trail starts a child trail.

## Measurements

`bench/m_reports.py`, 2 ms from the servers, in ms, without runs. Larch's figures are single runs on an idle machine, and runs change them by about a tenth. Most shapes go through 2,000 entries.

| Shape | A file | 0.7.0 | After |
|---|---:|---:|---:|
| Along a list | 12 | 3,840 | 97 |
| Backwards, by a piece of a subscript | 12 | 3,850 | 93 |
| Two globals and a pointer | 40 | 8,894 | 238 |
| A file's own pointers | 32 | 3,386 | 152 |
| Half of the entries | 6 | 1,978 | 89 |
| A tenth of them | 2 | 499 | 495 |
| A small file | 3 | 82 | 88 |
| A small file of tiny records | 2 | 37 | 31 |
| Counting through 30,000 | 13 | 3,771 | 285 |
| Forty lists of five | 2 | 451 | 464 |
| At random | 2 | 600 | 622 |

The hospital's report of only 500 records gains 13 times, short of the goal of 20. Of its 87 ms, 23 are the program's own. Most of the rest is probably the dozen trips
for its dictionary, its index, the three misses, and a lead that starts at 8.

Counting gains from a rule of its own: a miss just beyond a wide fill that has been read is a scan. Over 5,000 records of a list, the bytes fell from 11.1 to 1.6 MB.

On a VistA test site, in ms. Its files are of a few megabytes, which wide fills already served at 2 ms, and there the busy machine's noise is larger than any difference.
At 20 ms misses come too far apart to earn wide fills.

| Report | A file | Before, 2 ms | After | Before, 20 ms | After |
|---|---:|---:|---:|---:|---:|
| 5,002 visits by date, with patient and clinic | 71 | 417 | 476 | 119,289 | 1,220 |
| 1,543 users by name, through `$$GET1^DIQ` | 97 | 558 | 201 | 34,155 | 1,424 |
| 5,003 postal codes, backwards | 14 | 37 | 57 | 108,058 | 498 |
| 2,453 patients' names, with two other files | 67 | 252 | 407 | 89,391 | 23,481 |
| 1,755 patients' laboratory headers | 29 | 1,275 | 694 | 17,934 | 9,758 |

Those are single runs of the first version, whose window failed as described next. The names now take 2,571 ms at 20 ms. The last report reads one node of records that are often larger than a fill.

## What failed

- **A window that shrank at every late answer.** On a busy machine a pause of 10 ms is common, the window fell to one record, and some reports took four times as long as before.
  It now shrinks only after 100 ms without a timely answer, and not below the 32 KiB that one step to the next record fetches anyway.
- **Fetching by record where the index follows the file's order.** One report made 5,393 fills in place of 6. A trail now stands back after 64 pointers in a row into wide fills.

## A thin link

The window counted each record at the size of a file's first two, and a fetch could bring 256 KiB. So records that grew could pass it a thousandfold. Now a fetch brings at most four times what it is counted at, and the size is a running mean.

`bench/m_reports.py --link-kbit 1000 --link-ms 10`, in single runs on a very busy machine. The bystander writes through the same agent.

| | Seconds: 0.7.0 | Now | A bystander's longest wait, ms: 0.7.0 | Now |
|---|---:|---:|---:|---:|
| Along a list | 135 | 5.5 | 1,073 | 230 |
| Half of the entries | 65 | 6.6 | 1,079 | 263 |
| Records that grow a hundredfold | 17 | 3.8 | 225 to 255 | 121 |
| Forty lists of five | 16 to 19 | 21 | 96 to 153 | 325 |

The last row gains nothing, and may lose. We have not separated that from the machine's noise.

## Fewer calls to the agent

Each record's first read was a call to the agent. A reader who skips nothing now gets up to 15 further records with each answer.
On an idle machine "Along a list" went from 97 to 93 ms, and "Two globals and a pointer" from 238 to 189. We had expected twice the speed, so the limit is probably the fetches themselves, at about 35 µs each.

The hospital's report makes 6,540 to 6,930 records a second, which is 15 times 0.7.0's. Of its 74 ms, 28 are what a file takes, and 32 are six misses: 12 for a cold index, 13 for the three examples, and 7 while the lead grows. The goal of 20 times allows 56.
