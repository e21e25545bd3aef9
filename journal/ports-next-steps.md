# What the ports still get wrong

The expected failures are in `test_port_guards.py` and `test_users.py` of `tests/process/gateways`, and in `tests/unit/gateways/known_issues_test.cpp`.

## Programs without the guards

These need `admit_unguarded`. In each row, two programs that deserve different answers send the server the same bytes at the same times.

| Bug | Why no server can see it |
|---|---|
| Transactions do nothing | `TSTART`, `TROLLBACK` and a restart send no message, so a set that is rolled back is the same as one that stands. |
| An interrupt or a stray timer ends a wait | Its cancel is the same as a timeout's, and no request carries the timeout. An error for each cancel would fail every `LOCK` that times out. A `READ` that is cut short sends nothing. |
| A grant crosses a cancel | The interrupt can come after the grant has been sent, and then GT.M can't read that. |
| A list of 256 names | What arrives is a well-formed short list. |
| A name given 257 times | The count is one byte, so it is the same as a name given once. |
| A `LOCK` over two regions ignores its timeout | GT.M doesn't look at its timer after it resumes, and the server was never told the timeout. A refusal would let an untimed `LOCK` through. |
| Another user poses as the agent | The agent is down, and sees nothing. This holds for OMI too. |
| Two machines share a `$JOB` | A subscript from `$JOB` is the same as any other number. A server could see that two ids are equal and refuse the second process. That was not built, as it would turn away many that never use `$JOB`: about one in six, with 6,000 processes and 32,768 ids. |

**Not built: a cycle over two regions, and a write just after another region's lease has ended.** A server can see these, as the tester of the fixes to the ports showed. One session for each process would end both,
and the agent already groups the sessions of a process that it can see. For the rest, a hello has only a host name, an id and a start time, which two containers can share,
and two processes in one session would both get the same lock. The agent could refuse those a second region.

## OMI

**Stopping another process of its user can end a silent program's lease.** The agent may not list that user's files, so it can't tell which of two processes has the socket, and the kernel answers for a stopped one as for a live one.
It must risk either a stuck lock or an expiry, and an expiry at least gives a clear error. A program avoids it by using its process id as its client id.

An earlier test of this waited for 40 s by the wall clock, and once saw no expiry on a busy machine. The cause was not found. The test now waits for two other leases to end in turn.
