# The fault rig and its checker

The simulator runs the logic, but not the shells, RocksDB, the sockets or the shared lease table. The rig had to
cover those, check an hour of calls as it goes, and run unprivileged on two cores.

## The checker

| Option | Outcome |
|---|---|
| Porcupine | It is a Go module, and the project builds from Debian's packages alone. Not tried. |
| One from Debian or npm | A search of their names found none. |
| Our own | Chosen. About 150 lines of search, compared with brute force on 400 random histories. |

Writing it also let the search keep each session's order, which pipelined calls need and real time alone doesn't
give. Three things keep it quick: cells that are used for only 4 to 20 s, taking a read as soon as it fits, and
ending an unknown write at its session's next success. A round of 290,000 calls is checked in 1.1 s.

## Partitions and power

Network namespaces would drop real packets, but need privileges. Proxies need none, and can deliver old bytes at
a chosen moment, which turned out to matter. The power loss is an undo log rather than a write buffer, so that
reads, `O_DIRECT` and plain kills behave as they do without it.

## Wrong guesses

- **Freezing a cut-off leader would show a stale read.** With the lease check planted out, five such faults
  showed nothing: the leader wakes and steps down before it serves a read. It needs its followers' old answers to
  be waiting in its sockets. With those, 12 faults broke 20 cells.
- **A lost write would show as a wrong answer.** It first showed as a hang, since the client's next number is then
  a gap for ever. The rig now sweeps and checks even when a recorder is stuck.
- **Clocks of separate machines would be within 20 ms.** A record from six client machines failed on 428 cells
  with that bound, and with 50 ms was not decided in 200 s. The fencing numbers showed clocks up to 36 ms apart.
  Aligned by them, which leaves a doubt of 2.9 ms, all 2.9 million calls passed.
- **A recorder that died in a freeze was a bug in the library.** That failed the first run of seed 22. It recurred
  in a run of freezes, as SIGHUP, and both times the shell that had started the rig in the background had just
  exited. Start a long run in the foreground, or with `setsid`. Seed 22 was then run again from the start.

## What it missed

The rig has found no bug in Larch. Its first half hour passed on a build in which a walk could crash the leader,
which a run on separate machines found: it takes a range delete in a table on disk. The rig's data was small, so
stores were seldom flushed. `flood` now forces flushes, but has not been tried on that build.

## Checking 0.2.0

Every run passed, on a machine with a load average of 20 to 30.

| Run | Commit | Size |
|---|---|---|
| Rig, seeds 9301 and 9302 | `5c2fcc1` | 492 faults, 3.6 million calls |
| Rig with charts, seeds 9303 to 9305 | `080557b` | 874 faults, 7.4 million calls |
| Simulator | `080557b` | 40,000 seeds |
| `upgrade.py` from 0.1.0, seeds 9401 and 9402, and `reopen.py` | `080557b`, or just before | 15 processes upgraded, 237 faults, 3.5 million calls |
| A small crowd for 30 s, under ThreadSanitizer and under AddressSanitizer | `080557b` | 0.7 million calls |

The workloads had hardly reached the range that travels with a lock call. The rig's locks were in a global that nobody read, and
1,000 seeds fetched 107 such ranges. With charts that are locked and then read, they fetch 524. Bugs put in by hand then showed what the rig sees:

| Bug | Outcome |
|---|---|
| A lock's range is not cut back for writes that crossed it | Caught within a minute |
| A hot copy misses kills | Caught within a minute |
| A hot copy is read during a write to it | Missed in a minute. `Layers.NeverLetARacingReaderGoBackInTime` catches it. |
| `trust_follower`, under a small crowd | Caught in 8 runs of 8 |

A counter put in by hand showed that a crowded leader handed over 11,000 turns to its sending threads in one run of 80 s.

With eight recorders, a failover leaves a dozen writes to one cell in flight together, and one cell's search took 17 s. That is too near
`undecided` for the test suite, whose crowd has four.

### After the last fixes

Commit `7f12e2b` was checked again by a model that wrote none of its code. Each run was made once, and all passed.
The [docs](../docs/fault-rig.md) have the sizes of the hour of faults, the crowd and the two runs on separate machines.
Beside those ran 100,000 seeds of the simulator, `reopen.py`, and `upgrade.py --round 40` from 0.1.0 (seed 235163, 118 faults,
1.6 million calls). The hour and the simulator shared 20 cores, at a load average of about 40.

On separate machines, the loss of a leader held up no view, open or save for over 1.2 s. After the power cut on all servers,
calls waited 3.5 to 5 s longer than the servers were down. [This](power-cut.md) is where that time goes.

The source changed since `74876d6` was also read, and no fault was found:

| Change | Why it is safe |
|---|---|
| Reads no longer wait for a lock wait that is timing out | Such a timeout changes no node and ends no session. Reads still wait for any entry that could end a lease. |
| A follower may be 3 s behind and still answer | The leader rejects a draft older than the writes that it remembers, whatever that span is. |
| An unanswered `Open` is repeated | The client counts its lease from the oldest copy in flight. |

The first two came with no scripted test of their own.

## Stalls

The 100 ms targets were missed on a machine with a load average of 33 to 81 on 32 cores. A quarter of the clinic
load, at a load average of 41 to 66, was no clearer. The medians and longest of 20 trials, in ms, were: no fault
43 and 214, handover 58 and 212, clean stop 47 and 355, killed follower 61 and 530, frozen follower 26 and 70.

## GT.M and OMI programs, hot locks and backups

The gateways could have had a recorder and a workload of their own. Instead a session of the usual workload drives a child
process, line by line, so that all three kinds of client fight over the same cells and locks, and one checker judges them.

- **Real time is not enough under a lock.** A write that is pipelined with its unlock may be acknowledged after the next holder
  has read, so a stale value that came with the grant would have been linearizable. The search now also keeps the holders' order.
- **It found one thing.** Twice in a minute of client freezes, GT.M woke to both its grant and its timeout, and raised
  `BADSRVRNETMSG`. A script repeated that five times in five. The grant was undone, and the process's older lock came free
  9.8 s later. No margin at the agent can recall a grant that is already in the socket, so it became a documented limit.

Nine temporary bugs tested the new checks, on a busy machine. The rig caught each.

| Bug | Caught as | In round | Seeds of 400 that failed in the simulator |
|---|---|---|---|
| A range that came with a lock ignores its recall | `linearizable` | 1 | 82 |
| It is given back with a write, but still read | `linearizable` | 1 | 63 |
| It is leased although a write crossed it | `linearizable` | 1 | 67 |
| A broken OMI connection frees its locks | `locks-never-overlap` | 1 | |
| A broken GNP connection does | `locks-never-overlap` | 1 | |
| GNP's unlock ignores the count | `locks-never-overlap` | 1 | |
| GNP turns a refusal that took over 300 ms into a grant | `locks-never-overlap` | 2 | |
| A stopped GT.M or OMI program is renewed | `frozen-sessions-expire` | 1 | |
| A backup doesn't wait for its source to catch up | `linearizable` | 5 | |

On `7182c2f`, seed 9713 failed `gateways-only-delay`: GT.M, frozen past its lease in a timed `LOCK`, woke to both the answer and its timer, and
a script showed that it then reconnected and wrote without its locks, in 8 of 8 tries. `80eca01` holds the answer back and remembers the expiry
(0 of 8 wrote), but took doubt for expiry: a process that woke within a window of 0.4 s and opened a second region was refused, yet kept its
locks, in 10 of 30 stops of 9.0 to 10.2 s. `246d231` renews no session of a refused process, and none of the 30 was then both refused and a holder.
