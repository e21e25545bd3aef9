# What the ports still get wrong

The expected failures are in `test_port_guards.py`, `test_gtm_directories.py` and `test_users.py` of `tests/process/gateways`.

## Programs without the guards

These need `admit_unguarded`. In each row, two programs that deserve different answers send the server the same bytes at the same times.

| Bug | Why no server can see it |
|---|---|
| Transactions do nothing | `TSTART`, `TROLLBACK` and a restart send no message, so a set that is rolled back is the same as one that stands. |
| An interrupt or a stray timer ends a wait | Its cancel is the same as a timeout's, and no request carries the timeout. An error for each cancel would fail every `LOCK` that times out. A `READ` that is cut short sends nothing. |
| An interrupt in the wait for its id lets the next `LOCK` through | The interrupt sends nothing, and stays pending. [Traced](bugs/port-interrupt-in-wait-for-id.md), what follows is what `lock +^L:.001` sends. |
| A grant crosses a cancel | The interrupt can come after the grant has been sent, and then GT.M can't read that. |
| A list of 256 names | What arrives is a well-formed short list. |
| A name given 257 times | The count is one byte, so it is the same as a name given once. |
| A `LOCK` over two regions ignores its timeout | GT.M doesn't look at its timer after it resumes, and the server was never told the timeout. A refusal would let an untimed `LOCK` through. |
| Another user poses as the agent | No byte reaches the agent, which is down. The rest is [as for OMI](#omi). |
| A nested `LOCK` drops names | GT.M discards the outer names before it sends any, so `lock +(^A,^B($$f))` arrives as `$$f`'s lock and then `lock +^B(1)`. |
| `ZDEALLOCATE` frees local names, or a failed `LOCK` keeps them | Local names are in no message, and in no table that the server has. |
| `VIEW "ZDEFER"` loses sets | The sets that are lost are never sent. |
| An interrupt repeats a `MERGE` | It is the same as a program that merges twice. |
| A timer rings in the wrong wait, or a `VIEW` crashes | Neither sends anything. |
| A number made from `$JOB` is taken over [after a network error](bugs/port-job-taken-while-away.md) | In process 1, `^X($JOB+$JOB)` arrives as `^X(2)`, which may be meant to be shared. Only a refusal of every process that comes back would cover it. |
| Another cluster's directory [from 0.6.0](bugs/old-directory-reaches-own-cluster.md) reaches this one | Only the file's name is sent, and that is `/larch.dat`, as from a site's own directory. Its local globals are in no message. |
| A new directory [gets a loaded one's inode](bugs/directory-with-reused-inode.md) | GT.M never reads it, and sends its requests on the old one's connection. |
| A [renumbered device](bugs/renumbered-device-spoils-folder.md) costs a saved environment its local globals | They are in no message. |
| GT.M crashes if its first reference is an extended one to a refused directory | The open is the same as for a plain reference, which gets a clear error. |

The port could avoid that crash as the library does, by opening every region and refusing its requests. That was not built, since only the library can clean up after an error in a `LOCK`.
Without it, a `LOCK` that names a refused directory would keep its other names and leave its timer running. Those are silent, while the crash is loud and comes before any change.

## OMI

**Another user can pose as the agent while it is down.** No server can see it, since no byte reaches one. The program sends first, and OMI has nothing by which a server proves itself: the reply to Connect holds only what any listener can make up.
No code of Larch's runs in the program, and none runs outside it while the agent is down. So only the kernel or another process could keep the port.

- The kernel does for a port under 1024, which the manual advises. The port is the site's choice, and its programs have it built in.
- A keeper, such as systemd's store of descriptors, would cover a crash, but not the time before the first start or after a stop. And connections would queue there unanswered, where today they fail at once. It would narrow the gap and not close it, so it was not built.

**Stopping another process of its user can end a silent program's lease.** Take two processes of one user, one stopped, and a silent connection. If the stopped one has the socket its locks must end, and if not they must stay.
The agent can tell only by whose socket it is.

| Way | Why it fails |
|---|---|
| `/proc/PID/fd`, `fdinfo`, `pidfd_getfd` | Each needs the right to trace the process. |
| `SO_PEERCRED`, `sock_diag`, `/proc/net/tcp` | TCP has no peer's process. The others give a user and an inode. |
| The socket's cgroup | It would rule out only other services' processes, and a holder that had moved would keep its locks for good. |
| A probe | The kernel answers for a stopped process as for a live one, and OMI has no message from the server. |
| `CAP_SYS_PTRACE` with `CAP_DAC_READ_SEARCH` | Tried: with both, the expected failure passes. But they let the agent read every file and take over every process, so the package doesn't give them. |

So the agent must risk either a stuck lock or an expiry, and an expiry gives a clear error. A program avoids it by using its process id as its client id.

An earlier test of this waited for 40 s by the wall clock, and once saw no expiry on a busy machine. The cause was not found. The test now waits for two other leases to end in turn.
