# An OMI program lives as long as its connection

**The problem.** The agent renews an OMI program's lease for it. To take a stopped program's locks, it had to learn which process has the far end of a TCP socket, and Linux doesn't tell that to another user.
So it guessed, from client ids, processor times, counts of open files and who ran while a reply was read. That took about 1,000 lines, caused 13 of the bugs in `bugs/`, and was still wrong: a program that waited at a prompt lost its lock 10 s after its user suspended a busy report. Two people could then edit one chart.

| Option | |
|---|---|
| One more clue | Five had been added, one for each report. The agent sees the same if the stopped process and the idle one change roles, so no clue can be right for both. |
| `CAP_SYS_PTRACE` | [It works](no-gnp-port.md), but the agent could then take over every process. |
| Demand a request every 8 s | OMI has no such rule, so unmodified programs would lose locks at any prompt. |
| Act only on a stop that is certain | 0.8.0 did. It needs the scan of `/proc`, and whether a lock ends then depends on how the agent is run. |
| **Renew while the connection is open** | Chosen. It is what the kernel knows for sure, and what a lock on a file does. |

**The wrong guess** was that a stuck lock is worse than a lost one, [since a loss is reported](bugs/idle-omi-program-taken-for-stopped.md). It is reported only at the program's next request, and by then its user has acted on a chart that somebody else has changed. A stuck lock shows in `larch locks` and in the alert for old locks, and can be ended.

**The cost.** A stopped program keeps its locks, and so does a dead one's child that has the socket. An operator must be able to find them, so the session now names its user and the program's port, from which `ss` gives the processes.

**The gain.** The agent no longer scans `/proc` each second, reads `/proc/loadavg` for each request under a lock, or holds up the port to watch a reply. A program in a container needs no request every 8 s. `GiveUpLease` has no sender now, but stays for old logs and for agents of 0.9.0.

**Tests.** `test_neither_its_own_stop_nor_a_neighbours_costs_a_program_its_locks`, `test_a_dead_programs_locks_last_until_its_child_closes_the_socket` and `test_an_operator_can_see_whose_connection_has_a_lock_and_end_it`. The rig's checker no longer accepts a freeze as the cause of an OMI session's expiry.
