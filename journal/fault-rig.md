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
The [docs](../docs/internals/fault-rig.md) have the sizes of the hour of faults, the crowd and the two runs on separate machines.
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

## The runs of 0.5.0

These passed on commit `3a333d3`, each on three or four cores of a busy 32-core virtual machine, with the folders in memory. `rig.py` had `--seconds 120`.
Receipts are counted only in far rounds.

| Seed | Servers | Run | Calls | Faults | Leaders' receipts | Lapsed recalls |
|---|---|---|---:|---:|---:|---:|
| 10901 | 3 | The defaults | 1,182,438 | 153 | 3,226 | |
| 10902 | 5 | The defaults | 1,296,469 | 160 | 5,004 | |
| 10903 | 3 | `--far only` | 715,207 | 98 | 28,740 | |
| 10904 | 5 | `--far only` | 794,737 | 110 | 19,626 | |
| 10923 | 3 | `--far only --hot-locks --pause 2 --clinic-rate 0` | 200,643 | 95 | 6,187 | |
| 10933 | 3 | The same, with only escrow's faults, `transfer`, `reset_connections` and `crash_agent` | 222,183 | 126 | 5,625 | |
| 10925 | 5 | `--far only --hot-locks --pause 2 --clinic-rate 0` | 193,060 | 104 | 5,008 | |
| 10935 | 5 | The same, with only escrow's faults, `transfer`, `reset_connections` and `crash_agent` | 182,749 | 131 | 4,200 | |
| 10906 | 3 | `--far only --through-followers --clinic-rate 0` | 518,613 | 97 | 6,488 | |
| 10913 | 3 | `--crowded` | 714,855 | 147 | 32,471 | 107 |
| 10914 | 5 | `--crowded` | 643,209 | 143 | 21,729 | 170 |
| 10915 | 3 | `--crowded --far only` | 423,741 | 93 | 56,371 | 134 |
| 10916 | 3 | `--crowded`, with only cut-offs and killed or frozen clients | 806,873 | 25 | | 140 |
| | 3 | `crowd.py --seconds 60` | 746,189 | 10 | | |
| | 5 | `crowd.py --seconds 60` | 705,321 | 10 | | |

GT.M programs made 1.4 million successful calls, and OMI programs 1.4 million. In all, 836 sessions expired and 106 backups were restored.

### On separate machines

Two such runs passed on commit `3a333d3`, with `--skew 3`, which alignment widened to 6.8 and 6.9 ms. Each server had a 2-core virtual machine, about 3 ms
from the others, so escrow was open. A 6-core machine ran 36 agents, the clinic load at 30,000 requests/s with 2,400 sessions, and `larch bench mix` with 48 sessions.
That kept the leader crowded and its cores nearly full, and it sent agents through followers.
That machine and two 2-core ones ran 17 recorders: seven with mixed work, two for hot locks, and four each for GT.M and OMI. Six of them napped.
The clinic lost no session, and its check of the database and `larch verify` passed too. Sessions expired only where a recorder abandoned them, or their client or agent was stopped or cut off for 7 s or more.

| Servers | Seconds of clinic load | Recorded calls | Leaders' receipts | Early grants | Drafts accepted | Lapsed recalls | Agents called back |
|---|---:|---:|---:|---:|---:|---:|---:|
| 3 | 220 | 2,125,818 | 545,000 | 5,900 | 381,000 | 800 | 40 |
| 5 | 190 | 1,854,580 | 482,000 | 5,100 | 504,000 | 600 | 45 |

A fault's figure is the longest call of the four mixed recorders whose agents were spared, leaving out lock calls and those behind one.
Between faults it reached 0.3 s. These machines' speeds vary from run to run, and their network costs them CPU.

| Fault | 3 servers, s | 5 servers, s |
|---|---|---|
| The leader loses power; of five, a follower does 0.4 s later | 0.7 | 0.7 |
| A keeper loses power, or a follower is frozen for 3 s | 0.3 or less | 0.3 or less |
| The leader is cut off from its followers but not its agents, and then loses power; of five, a follower is cut off with it | 0.6 | 0.6 |
| The leader is cut off so, every server loses power for 3 s, and the leader its disk | 6.7 | 7.1 |
| The followers don't hear the leader for 4 s | 0.6 | |
| The leader is frozen for 4 s | 0.7 | 0.9 |
| Another machine's agents are killed, frozen for 14 s or cut off for 15 s, or its recorders are killed or frozen for 17 s | 0.5 | 0.5 |
| The leader is hidden from every agent for 24 s | 1.2 | 1.0 |
| Meanwhile a follower loses power | 1.6 | 1.2 |
| Meanwhile a follower is frozen for 3 s | 1.2 | 1.1 |

A hidden leader can't call agents back, so in the last two rows they have to notice the loss themselves.

The clinic's longest requests, 8.1 s and 8.8 s, were lock calls. No disk was slowed, and no machine replaced. A power cut on these machines keeps direct writes, such as the
log's. So it tests recovery, but only the rig's own power loss would show a missing sync.

With `--hot-locks` and faults of the leader, the rig caught `reuse_fence` in three of five runs of 2 to 4 minutes, and `time_out_heir` in neither of two.
In one run, `strand_with_agent` took three minutes to bring out `recover_at_once`. So those three were left to the simulator.

## A second checker, for what the first can't search

Atomic blocks, passing reads, a deferred write that fails, and restores to a moment had no history under faults. The first checker splits the tree into cells and searches each,
so it can't see whether a copy is one instant across cells, and it has no call whose reads are spread over time.

| Option | Outcome |
|---|---|
| Teach the search blocks and copies | It would need one order across all cells, which is what cells avoid. Not tried. |
| Infer dependencies from the values read, as Elle does | It doesn't cover `order`, `query` or partial walks, where a block's conditions are subtlest. Not tried. |
| Have each step increment a counter, and replay in that order | Chosen. It is exact and linear, and the counters name the instant of any copy. |

The counter serializes a book's commits, but not its reads, so a missing condition still shows. It does hide any order across books except through copies.
The planted `forget_deposits`, `preview_past_write`, `keep_loan` and `outlive_failed_batch` were each caught within 30 s. The last was missed until the write after the failing one waited 1.2 ms, and so went in another batch.

- **A restore can have writes from after its moment.** Two and four steps did, in the first two runs of a minute. Recovered deposits have no date of their own, and take that of the last entry before the failover.
  Dating them with the next entry would instead leave out writes that had been acknowledged. The promise now says so.
  The checker first excused that only with the servers far apart, and seed 81013 failed with `--near`: the proxies alone can open escrow. The write was in the new leader's undated first entry, and had begun 9 ms before that
  leader's election and 250 ms after the moment. The excuse now depends on whether the run had receipts.
- **Full disks broke the first checker's model, in 25 cells.** It held that a write of unknown outcome has applied once a later call succeeds. The docs never said so, and a write that is refused for want of room
  uses up its number. The search may now leave such a write out, only if it overlaps `nearly_full`. The same record then passed.
- **An agent died while frozen,** with seed 72004. It was the `SIGHUP` above: the shell had just exited, and a frozen `sleep` died in the same way. The rig now names a dead agent before its clients' verdicts.

That check was of `108ea48`, and seed 81013 passed with the mended checker. `d29df6e` later gave deposits dates of their own, and the excuse was removed.

## Checking 0.6.0

A model that wrote none of `src/` made this check. It first turned the faults that had only fixed tests into random ones: disk errors, damaged files, clones, revocation and paused guests.
It also added the call-outs to the GT.M recorder, and `queues.py`.

| Found | Outcome |
|---|---|
| A revoked agent wrote again, in the first run that revoked one (seed 90001). A server whose disk had been set aside knew of no revocation, and relayed the agent to a leader that never saw its certificate. The window was the whole rebuild. | `04a64d0`: the relay names the certificate, and the leader decides. Refusing to relay while unverified would have left lagging followers open. |
| A read error during a start gave exit code 1, not 74. | `f7145df` |

The pause has teeth: with the wall clock stopped too, which is the documented gap, a 30 s run failed `linearizable`.
Two one-off runs stepped one server's wall clock by 0.05 s to an hour amid failovers. Of 240 restores, 234 were right to within 0.12 s and 6 were refused.

### The checker was wrong on separate machines

Both first records failed, on hundreds of cells. `--align` had not been used since covered locks came, and took their repeated fencing numbers for grants. Three things showed that
the fault was the checker's. Two clusters on the same machines gave offsets 31 and 66 ms apart. A separate script, which kept only the first use of each number, found bounds that agreed in
every 20 s of both records. With that one change the two clusters' offsets agreed within 1.6 ms. What still failed was `gateways-only-delay`, since a killed agent's line was in its machine's time and the calls in aligned time.
With both mended (`56b0b9c`), the same records passed, and so did those of a second run.

In the first run a slip in the set-up left one server of the three unstarted, so that cluster had no leader for its first 55 s. The second run repeats the faults that it missed.

### Which code each figure is of

The tables of runs on one machine are of `56b0b9c`. The same runs, with seeds lower by 1,000, had passed on `64e298f`. The stalls and the runs on separate machines are of `64e298f`.
Between the two, `6c3b12a` changed the reserve of a disk that fills, and nothing else in `src/`. At a load average of 38 to 83, an earlier measurement of the stalls
had missed the 100 ms targets in 3 of 10 clean stops and 1 of 10 losses of a relaying follower.

### The runs of 0.6.0 on one machine

All these passed, seven at a time on a busy 32-core AMD EPYC virtual machine, with the folders in memory. Runs of `rig.py` and `ledger.py` had `--seconds 120` unless they say otherwise,
and each upgrade was from the last release. `rig.py` counts receipts only in far rounds.

| Seed | `rig.py` or `upgrade.py` | Calls | Faults | Leaders' receipts |
|---|---|---:|---:|---:|
| 94001 | `--seconds 240` | 3,852,689 | 355 | 47,905 |
| 94002 | `--seconds 240 --servers 5 --packet-budget 4000` | 3,648,072 | 334 | 60,703 |
| 94003 | `--servers 5 --far only --hot-locks --pause 2 --clinic-rate 0` | 192,233 | 105 | 13,018 |
| 94004 | `--far only --through-followers --clinic-rate 0` | 840,920 | 115 | 35,990 |
| 94005 | `--far only --crowded` | 809,774 | 89 | 243,940 |
| 94006 | `--far only --faults thin_agent_link thin_server_links transfer crash crash_agent strand_leader flood` | 1,104,447 | 115 | 74,425 |
| 94007 | `--far only --clinic-rate 0 --clients library --faults nearly_full strand_leader strand_in_blackout transfer reset_connections crash_agent crash isolate` | 522,274 | 124 | 9,331 |
| 94008 | `--faults disk_errors damage clone revoke empty_disk flood backup bounce isolate` | 1,730,173 | 116 | 37,775 |
| 94009 | `--packet-budget 4000 --faults pause_server pause_agent transfer isolate bounce` | 1,420,889 | 169 | 21,036 |
| 94010 | `--far only --packet-budget 4000 --agents 2 --clinic-rate 1000 --faults hide_leader strand_leader cut_agent crash_client` | 1,197,683 | 121 | 48,205 |
| 94031 | `upgrade.py --ending stop` | 470,093 | 63 | 10,519 |
| 94032 | `upgrade.py --ending kill` | 504,409 | 55 | 9,042 |
| 94033 | `upgrade.py --ending power_loss` | 459,734 | 56 | 10,929 |
| 94034 | `upgrade.py --ending strand_leader` | 595,460 | 60 | 15,359 |

In those runs GT.M programs made 1,334,691 successful calls with the library and 1,567,427 on the port, and OMI programs 1,873,704.
179,411 calls were deferred, 401 sessions expired, and 137 backups were restored.

| Seed | `ledger.py` | Steps completed | Faults | Leaders' receipts |
|---|---|---:|---:|---:|
| 94011 | `--moments 30` | 14,950 | 127 | 12,199 |
| 94012 | `--moments 30 --servers 5 --packet-budget 3000` | 20,759 | 128 | 16,415 |
| 94013 | `--moments 30 --near` | 27,521 | 135 | 24,258 |
| 94014 | `--seconds 60 --moments 100 --jobs tickets turns blocks --faults strand_leader strand_in_blackout strand_with_agent backup` | 20,512 | 47 | 21,131 |

Those steps include 26,896 atomic blocks and 692 merges. Another 271 had a deferred write that failed. 210 copies were checked.

| Run | Checked |
|---|---|
| `crowd.py --seconds 90` | 991,012 calls |
| `observer.py --seed 94021 --seconds 180` | 16,348 rounds of writes, under 117 faults |
| `queues.py --seed 94022 --seconds 180` | 63 lines and 63 rings, under 119 faults |

### The runs of 0.6.0 on separate machines

Ten virtual machines, about 2 ms apart, carried two clusters at once, so the same faults struck both. One had three servers, and the other five with a packet budget of 4,000.
A server's machine had two cores, which were up to 86% busy. The machines' speeds vary from run to run, and their network costs them CPU.

For each cluster, four machines ran an agent with ten recorded sessions of the library, and four of GT.M and two of OMI. On two of those machines, agents and recorders were killed
and frozen at random. One was spared, and also ran the clinic load at 3,000 requests/s. A fifth ran the ledger's programs and the archive during the first run.

Two runs, of 440 s and 140 s, passed with `--align --skew 3`, which allowed 7 to 9 ms in all. So a read that was stale by less than that would show only on the writer's own machine.
The clinic lost no session, and its own checks and `larch verify` passed. So did 15 restores to random moments, which were allowed 0.1 s for the clocks.

| Servers | Recorded calls | Of those, deferred | Ledger's steps | Leaders' receipts | Sessions expired |
|---|---:|---:|---:|---:|---:|
| 3 | 2,452,726 | 42,437 | 63,347 | 521,785 | 176 |
| 5 | 2,645,816 | 46,547 | 73,577 | 384,462 | 192 |

A fault's figure is the longest call of the spared machine's library and `gtm` sessions, leaving out lock calls and those behind one. Each fault struck one to four times. Between faults that reached 0.4 s.

| Fault | 3 servers, s | 5 servers, s |
|---|---:|---:|
| The leader is killed, or loses power | 0.7 | 0.7 |
| It is cut off from its followers but not its agents, and then loses power | 0.6 | 0.7 |
| It is frozen, or cut off one way or both, with or without an agent | 0.7 | 0.7 |
| It is cut off from all, and then loses power | 1.3 | 0.6 |
| It is hidden from every agent for 16 s | 1.0 | 1.1 |
| Meanwhile a follower loses power | 0.7 | 1.3 |
| Its link has 10 Mbit/s, 20 ms of delay and 3% loss | 0.9 | 0.9 |
| Its disk does 20 operations a second | 0.2 | 0.2 |
| Every server loses power for 3 s | 4.6 | 5.1 |
| The same for 4 s, just after the leader is cut off, and it loses its disk | 5.9 | 6.6 |
| Another agent's machine is cut off for 4 to 15 s, has 2 Mbit/s, is frozen for 17 s or loses power | 0.6 | 0.6 |

## The stalls of 0.6.0 on separate machines

These are of release 0.6.0: two runs, of 440 s and 140 s, on ten virtual machines about 2 ms apart. They recorded 2,452,726 calls on three servers and 2,645,816 on five, and passed with 7 to 9 ms allowed for the clocks.
A figure is the longest call on a spared machine, leaving out lock calls and those behind one. Each fault struck one to four times.

| Fault | 3 servers, s | 5 servers, s |
|---|---:|---:|
| The leader is killed, frozen or cut off | 0.7 | 0.7 |
| It is cut off from all, and then loses power | 1.3 | 0.6 |
| It is hidden from every agent for 16 s | 1.0 | 1.1 |
| Meanwhile a follower loses power | 0.7 | 1.3 |
| Every server loses power for 3 s | 4.6 | 5.1 |
| The same for 4 s, just after the leader is cut off, and it loses its disk | 5.9 | 6.6 |

A hypervisor's power cut usually keeps unsynced writes, so it would not show a missing sync.

## The verdicts of 0.8.0

| Verdict | It means that |
|---|---|
| `linearizable` | No order of a cell's calls agrees with a plain map, real time, each session's order and the locks. A write of unknown outcome may apply later or never, but before its session's next success. |
| `undecided` | The search passed 20 million positions, or two million for transactions. This fails too. |
| `session-order`, `fitting-answers` | Answers came out of order, or a refusal had no cause. |
| `locks-never-overlap`, `locks-guard-writes`, `fences-rise` | Holders overlapped, or their writes or fencing numbers were out of order. |
| `locks-come-free` | A free lock was refused. A dead holder counts for 12 s of a working cluster. |
| `timeouts-never-early` | A lock call timed out too soon. |
| `no-live-session-expires` | A session expired whose client was not stopped or cut off for 7 s. |
| `frozen-sessions-expire` | A frozen client's session outlived 12 s of a working cluster, or 14 s for OMI. |
| `expired-stays-refused`, `revoked-stays-out` | A call succeeded after an expiry or a revocation. |
| `calls-are-answered` | A call still waited 20 s after the healing. |
| `jobs-are-unique` | Two live GT.M processes had one `$JOB`. |
| `gateways-only-delay` | GT.M lost its connection, or an OMI program did while its agent ran. |
| `places-are-unique`, `places-follow-time` | An increment was lost, or its sum disagrees with real time. |
| `steps-replay` | An answer differs from the replay's. |
| `next-holder-is-warned` | A grant's warning of a dead holder was missing or needless. |
| `copies-are-states`, `copies-are-instants` | A restore has a state that never was, or is not of its moment. |
| `archive-is-whole` | The archive has a gap. |
| `strictly-serializable` | No order agrees with real time and gives every answer, those of a last sweep included. A step with no answer may apply once or never, and a refused one never. |
| `fourth-try-succeeds` | With no fault and no election, a transaction on single nodes needed a fifth try within 1.5 s. |

In `observer.py`, M programs tell what they have done by output, sockets, files, shell commands and exits. All that was told must be stored (`told-is-stored`), and so must all that was read (`seen-is-stored`). A crash must leave a prefix (`writes-are-a-prefix`).

`queues.py` lines up asyncio sessions in a known order. No waiter may pass an earlier one that conflicts (`waiters-keep-order`), and in a ring only the last is told `deadlock` (`rings-fail-one-wait`).

`tests/rig/transactions.py` runs nine Python sessions, six M programs and three makers of runs on three agents, with the servers far apart, under the rig's faults. They contend for three small cells, which change every 2 s.
A step is a plain call, a block, a `transact`, a `TSTART` or a run, of random gets, `$DATA`, `$ORDER`, walks, sets, increments, kills and merges. Some only read, some outlast their claims, and some travel in parts.
Two of a cell's three globals are seldom written, so they are read from caches. One more Python session on each agent reads a node of a fourth cell 60 times in a block, and now and then sets it, so that copies are recalled under open transactions.
`serial_order.py` searches each cell for an order of whole steps.

In the record, a deferred write is answered at its barrier, or by `refused` if it can never apply.
