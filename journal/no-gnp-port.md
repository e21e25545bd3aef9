# Removing the GNP port

**Problem.** The agent spoke GT.CM GNP, so that an M with no library inside could reach Larch. Nine of the README's 25 known issues were that port's, and it was off by default for their sake.
Each round of fixes added a guess about the process at the far end: when it had started, whether it slept, whether the digits of its `$JOB` were in a value.

**Why no server can mend it.** In each row, two programs that deserve different answers send the same bytes at the same times.

| Wrong answer | What the server sees |
|---|---|
| A rollback undoes nothing | `TSTART`, `TROLLBACK` and a restart send no message. |
| An interrupt or a stray timer ends a wait, and an untimed `LOCK` goes on | The cancel is a timeout's, and no request carries the timeout. |
| A grant crosses a cancel, and costs the process its locks | The interrupt can come after the grant has left. |
| A list of 256 names, or a name given 257 times | A well-formed short list, since each count is one byte. |
| A nested `LOCK` drops names; `VIEW "ZDEFER"` loses sets | Neither the names nor the sets are ever sent. |
| An interrupt repeats a `MERGE` | A program that merges twice. |
| Two processes share `^X($JOB+$JOB)` after a network error | `^X(2)`, which may be meant to be shared. |
| Another user poses as the agent while it is down | Nothing. |

**Options.**

| Option | |
|---|---|
| Keep it behind `admit_unguarded` | An option is no fix, and every change to the library's data path had to keep a second one working. It was also 12 to 15 times slower at reading a chart. |
| Keep the port only to tell `gtm-env --gnp` where the socket is | That needed its own check of who listens, and a process that could start with no agent. `--agent` says the same with neither. |
| **Remove it whole, and give the library to those who lacked it** | Chosen. It took 1,600 lines out of `src`, and 1,800 out of the tests. |

Who lacked the library: M on other processors, which now has no way in; hosts that load the engine late; and YottaDB's C API. [The last two have it now](hosts-and-apis.md).
The tests of data and locks that ran on the port run on the library. The rig's clients with two remote regions do too.

## OMI stays, with two assumptions

OMI has none of those faults, since its locks never wait and it has no transactions.

**It can't prove who its peer is.** The program sends first, and the reply to Connect holds only what any listener can make up. While the agent is down no code of Larch's runs, so only the kernel can keep the port, which it does under 1024.
A keeper such as systemd's store of descriptors would cover a crash but not a stop, and was not built.

**Whose stop is it?** The agent renews an OMI program's lease, so it must notice when that program is stopped. As another user it can't list a process's sockets, and 0.7.0 suspected every stopped process of the socket's user.
So one Ctrl-Z cost a silent neighbour its locks.

| Way to find the holder | |
|---|---|
| `/proc/PID/fd`, `pidfd_getfd` | They need the right to trace it. With `CAP_SYS_PTRACE` and `CAP_DAC_READ_SEARCH` it works, but the agent could then take over every process. |
| `SO_PEERCRED`, `sock_diag` | TCP has no peer's process, only a user and an inode. |
| A probe | The kernel answers for a stopped process as for a live one. |
| **Act only on what is sure** | Chosen: the stopped process has the socket, or is the one that the client id names, or its user has no other that runs. |

That turns the error round. A stopped program that gives another client id, beside a live one of its user, keeps its locks until it goes on or dies. The alert for old locks shows it, and no answer is wrong.
The same kind had a second member, where the agent *can* list sockets: a stopped child that had only inherited the descriptor ended its parent's lease. The old test of a stop even relied on that.
