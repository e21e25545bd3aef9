# Who read this chart: notes ride on pings

**Problem.** An M loop read 15,000 charts and left no record. Caches answer 97 to 99% of reads inside the program, so only the library can know. The record had to cost under 3%, add no round
trip, outlast a failover and the backups, and show tampering.

## How notes reach a disk

| Way | Against |
|---|---|
| In the report of usage | Nothing acknowledges it, it goes to any server, and it is never logged. A failover would lose notes. |
| The agent writes them as nodes | The leader checks, applies and stores each. They would swell the feed and every backup, and anyone who may write could change them. |
| A note of the operators' record | It is kept in the state, and tried again one at a time. |
| **As bytes on the ping** | A ping is logged already, and its answer says that it has committed. The leader only copies the bytes. |

Only the last was built. Pings alone would lose a short program's every read, so a close brings the rest. Putting notes on every request would also save a killed program's last second if it
wrote, but a session that only writes would add an owner's names to each request. `larch history` has those writes anyway.

The first plan noted a chart once a minute. Once a second needs no clock in the read path, dates a read better, and makes hardly more notes, since a user's actions are seconds apart.

The roots are in the configuration, not in the replicated state, which would have needed a note, a table and a message to agents. The price is that one machine's file can be out of date, so an alert
compares the agents.

## Dating a read

At first a visit carried only its age, and was dated by its entry. So a read just before an outage of 5 s was listed 4 to 5 s late, for two reasons. A ping waits in the socket of a frozen agent or
leader, and its age doesn't grow there. And no period ended while the agent was dead, or an earlier visit unanswered.

| A date from | Against |
|---|---|
| The client's wall clock | One wrong machine would misdate its reads by any amount, and lengthen every search. |
| The leader's stamp, as for a run's deadline | A client has none just after a failover, and the log is dated by a vote among the servers' clocks. |
| A later, correcting copy | A program that has closed sends none. |
| **The date of an earlier answer's entry** | A few bytes in each `Opened` and `Pong`. |

Only the last was built. That date lies between the request and its answer, so it bounds the visit's on both sides. A session keeps the latest answer that took under 250 ms, or else its quickest. Periods
now end each second in an outage too. Of the test's six kinds of outage, the old code failed five in one run. The sixth depends on when its ping leaves.

## Where they are kept

The archive's own writer has compression, encryption, a head that shows a cut, and deletion by file. So the record is a second folder of that kind, whose entries are links of a SHA-256 chain.
Its checksums alone would stop no forger. Nor does a chain without a key, so `--check` prints a seal to keep elsewhere. A link names the oldest that must exist, so deleting old files can't pass
for retention.

Three faults were found by reading, before any test. The archive's writer searches each entry for the words of a clock's jump, and would have decoded a link whose *label* had them, and stopped. A list
of over 131,072 visits in one link could have been written and never read. And a malformed key from one client would have failed every listing.

## Cost

The hospital's mix, with 60 terminals at 130 actions a second for 15 s, three servers and the archive on one machine. Six files were roots, and `user` was the label. The runs alternated, and each
passed the benchmark's checks. The machine's load was 47 to 105 on 32 cores, so **the times show only that the cost is within the noise.**

| | Off | On | Off | On | Off | On |
|---|---|---|---|---|---|---|
| View, p50 and p99 in ms | 8.1, 30 | 6.8, 30 | 6.6, 23 | 6.0, 22 | 3.0, 8.0 | 2.9, 6.4 |
| Open | 6.5, 19 | 5.6, 33 | 5.7, 45 | 4.6, 16 | 2.5, 23 | 2.4, 8.4 |
| Save | 13.2, 78 | 12.1, 79 | 11.7, 56 | 11.0, 61 | 6.1, 28 | 5.9, 25 |
| Requests for each action | 1.63 | 1.61 | 1.56 | 1.57 | 1.48 | 1.46 |
| Archived log, bytes for each action | 211 | 244 | 206 | 241 | 200 | 238 |
| The record, bytes for each action | | 48 | | 47 | | 48 |
| The archive's CPU, s | 0.47 | 0.56 | 0.39 | 0.45 | 0.37 | 0.48 |

One further run with the record on, under `perf`, had p99s of 380 to 510 ms at a load of 69. Its cause was not found, and no other run showed it.

A profile is surer: the notes had 0.6% of the M processes' samples, and following the label about as much. So the M processes pay about 1.2%. The archive pays more, with a sixth more log and a fifth more CPU.

| CPU seconds, best of three | Off | On, at first | On |
|---|---|---|---|
| One node, 2 million times | 0.76 | 0.81 | 0.80 |
| One cached node of each of a million charts | 0.43 | 1.25 | 0.56 |

That scan is the worst case. At first, a range that stood for too many charts was taken out of the set of notes and put back for each. It is now widened in place. An extract of those charts took
0.64 to 0.74 s with the record, and 0.64 to 0.68 without.

`larch access` took 0.1 s to list 9,800 notes. In a record of 6.1 million, which had 21 MB, it took 1.0 s for one chart, 0.8 for one label, 0.7 to check, and 43 s to print them all. There is no index, so
a question costs a scan of the files between its two times.
