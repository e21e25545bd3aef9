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

## Stalls

The 100 ms targets were missed on a machine with a load average of 33 to 81 on 32 cores. A quarter of the clinic
load, at a load average of 41 to 66, was no clearer. The medians and longest of 20 trials, in ms, were: no fault
43 and 214, handover 58 and 212, clean stop 47 and 355, killed follower 61 and 530, frozen follower 26 and 70.
