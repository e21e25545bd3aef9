# Programs time their own waits, and labels ride on requests

**Problem.** No metric was a histogram, so a site couldn't see the number that matters most. A lossy leader had made saves 12 times slower while `status` said "sound". And the holder of a stuck
chart showed as the Unix user `vista`, like every other.

## Where to measure

| Place | For | Against |
|---|---|---|
| The leader | One page has it all. | It misses the network, failovers and early replies, and adds to the core thread. |
| The agent | It sees the link. | It needs a table of calls in flight, and forgets them at each failover, which is when they matter. |
| **The program** | It is what the user waits for. A call already has a record. | Programs of 0.9.0 report nothing, and a wait is counted only when it ends. |

These were weighed, not built. A client sends its four histograms with its report of usage, once a second. The agent adds them up for Prometheus, and puts the last two periods in its own report,
in buckets four times as wide, so that a report stays at a few KiB. The benchmarks' histogram moved to `base` and serves all three. Prometheus gets round bounds, and a bucket that straddles one
counts as above it, so a wait is overstated by 3% at most.

**What is an input?** Timing every `READ` would fill the histogram with echoed keys and lines of files, and hide the p99 of real actions. So an input counts only if a reference or a lock follows,
and a regular file gives none. The hook is the innermost on `READ`, so the time includes the run's commit at that barrier. In the hospital's mix, the median of this histogram lay between 5 and
7 ms, and the benchmark's own were 3.5 ms for a view, 3.0 for an open and 7.5 for a save.

The two alerts need a wait a second, or three reports at night would be the p99. `promtool` tests them, and a real Prometheus answers each of the dashboard's queries against a cluster.
**Neither Debian nor conda-forge has Grafana, so the dashboard has never been loaded into one.**

## Labels

| Way | Against |
|---|---|
| In the report of usage, like the routine | It has only the 32 busiest sessions, and a stuck holder is idle. |
| A command of its own | Reads wait behind it, so a pooled web session would pay a trip for each user. It would also have to fit into runs. |
| Only in pings | A ping can pass a write or trail it, so `history` would name the wrong person. |
| **On the next request, and in an idle session's pings** | Two paths. A ping's label names the last request, and is dropped if another has come. |

An M run is one request, so at first all its writes had the label of its end. In `FOR DUZ=1:1:100 SET ^A(DUZ)=1`, `history` gave every one to user 100. A label for each update would have needed a new
field in commits, the feed and the archive. Ending the run where the variable changes needs none, and costs a commit for each change of user. That commit may be refused and the process rewound, so the
session gets the new label only afterwards.

An idle session repeats its label in every eighth ping, which mends a lost ping or an older format without an acknowledgement.

GT.M exports no way to read a local variable, and indirection would compile code in the middle of a reference. So the probe finds the table of symbols, by looking for a known name with a known value
under two exclusive `NEW`s. The library keeps the variable's slot for as long as the table's header is unchanged. If the probe finds none, only `--label` is refused. It has not been tried on YottaDB.

Tables had replaced only ASCII controls. A label is the first text that any user chooses freely, so they now also replace C1 controls, marks of direction and invalid UTF-8.

## Certificates

The expiry in a connection's handshake would have been free. But a renewal opens no new connection, so it would stay wrong for months. Each agent reports its own instead, every 10 s when idle.

## Cost

`perf record -g` of the M processes, in 15 s of the hospital's mix at 130 actions a second: the histograms had 0.03% of the samples, and labels 0.04%. The hooks had 1.2%, about half of which
is the `READ` that they wrap. Of the leader's 10,000 samples, 2 were in labels or in notes of access.

Two million cached reads of one node took 0.76 s of CPU at best without a label, and 0.80 with one and with [the record of access](record-of-access.md). With 20,000 other local variables
those were 0.77 and 0.87. The machine was crowded, and single runs varied by more than those differences.
