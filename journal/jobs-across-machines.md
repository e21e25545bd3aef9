# Jobs across machines

## The problem

`$JOB` is a number that the cluster gives out, and not a process id. Real programs showed what that cost. `mupip stop $job` missed, and YottaDB's web server hung on `/proc/$job`. VistA's "stop a job" did nothing on another machine. Its "examine a job" killed the job, since the handler takes a line of `ZSHOW "G"` for granted. The manual asked sites to edit three places in Kernel.

## A signal for another machine

| Option | Verdict |
|---|---|
| Each job polls a node with its ping | Up to 1 s, and VistA waits 0.4 s for an answer. |
| The leader tells every agent | `HALTALL^ZSY` would send 20,000 signals to each of 1,000 agents. |
| A message that skips the log | It needs its own retries, table of routes, rights and check of versions. |
| **A logged command that adds to a count in the job's session** | Chosen. |

The log already makes a command happen once, checks its rights, and refuses it where a program is too old. Each `Pong` carries the counts, and the client raises a signal when one has risen, so nothing needs an acknowledgement. The leader also sends one `Pong` at once, to where the last `Ping` came from. Agents needed no change. On loopback a handler ran 2.3 to 3.8 ms after the call, in three tries.

An old agent would drop the counts in silence. So the job says in each `Ping` that it takes signals, which the same agent drops too, and the command is refused without that word.

A pipe for each signal, armed with `F_SETSIG`, was proposed since the agent may not `kill`. It wasn't needed: the client's thread is in the job, and signals its own process.

The right is that to write `%LarchJob`, the name of the jobs' locks, so rights gained no syntax.

## Tools

The preloaded stub is in every program of the shell, so it translates eight digits in `kill` and under `/proc`, by the byte that each job locks in the file `jobs`. An M process must never close that file, and `F_GETLK` hides a process's own lock, so the stub keeps it open there, and asks with `F_OFD_GETLK`. For another machine it runs `larch jobs`.

## VistA's `^ZSY`

The plan was to ship a `ZSY` of our own. To be found first, its folder must lead `gtmroutines`, and Kernel saves every routine that it installs in the first folder there. It would also have had to repeat Kernel's handler and screens. Kernel's own routine needs only two commands answered, `lsof` and one form of `ps`, so the library answers those from `larch jobs`. A `ps` on the `PATH` would have changed every script of the shell.

The Kernel of 2020 was run unchanged on YottaDB r2.06 with two agents: `ACTJ`, `JOBPAR`, `^ZSY`, the examining of a job and `HALTALL`. Its `ZSY` names `$ZGLD`, which GT.M V7.0-005 can't compile, whatever the database. With `$ZGBLDIR` in its place it gave the same there.

`JOBPAR^%ZOSV` takes a job for dead unless `/proc/JOB/comm` opens, so M finds that one file for any live job.

`ref_cnt` counts this machine's jobs, as the edit in the old manual did. It takes two `F_GETLK` for each job, and each of those searches a list: 11 ms for 1,000 jobs.

## `ZSHOW`

The engine's private list of locks could have been given false entries, but their layout differs by release. Instead the probe finds the one function that writes every piece of output, and Larch's lines follow each line of totals. Its calls are redirected at the first `ZSHOW` that needs it, which takes 7 ms, so that other processes keep sharing those pages of code.

One guess was wrong: the flag that ends a line does not stay set, so the probe finds it too. The counters' names were first picked out of the totals as they passed. The probe now takes them from a file's `$VIEW("GVSTAT")`, which is shorter and answers that as well.

Counters stay 0. `larch top` has the real rates, and a run that is done again would count twice.

## `%GBLDEF`

For a remote region it raises an error inside a dot block, from which its own trap loops for ever. It now meets an error one line earlier, in `$VIEW`, and returns its 0.
