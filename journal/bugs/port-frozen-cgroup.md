# On the ports, a program that a cgroup had frozen kept its locks (K10)

**Found by** the developers of the port, who listed it as a limit.

**Cause.** `/proc` shows a frozen process as one that sleeps, so the agent went on renewing its lease.

**Fix.** The scan also reads each process's cgroup, and then `cgroup.events` or `freezer.state`, once for each group. A program with the guards renews its own lease, and so was never affected.

**Test.** `FrozenProcesses`, on imitations of the kernel's files. It has not been tried on a real freezer, since tests here may not make cgroups.

**Cost.** The scan reads one more file for each process, each second.
