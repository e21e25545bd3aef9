# A write applies only after the output before it

**Problem.** [Held output](output-in-runs.md) let a program record what never left, in four ways: after [a failed flush](bugs/failed-flush-records-order.md), at [a stop](bugs/stop-drops-terminal-order.md), in [any global with its `$JOB`](bugs/killed-job-records-unsent-output.md), and in [a bare `TSTART`](bugs/container-end-loses-held-output.md).

**Rule.** Only `^TMP` and `^UTILITY` under the process's own `$JOB` pass output. Any other write is sent only once that output has been written without error.

## Which writes may pass

| Option | A screen on a pipe | |
|---|---:|---|
| None | 13.6 trips | Exact, and too slow |
| Any node with `$JOB` | 1 | It was so. Interfaces keep their notes in `^XTMP(name,$JOB)`. |
| **`^TMP` and `^UTILITY`** | 1 | Chosen. By M's conventions these die with their job. |

## Who hears of a failed flush

The engine has been told that the write succeeded, so its error can't be raised in its place.

| Option | Why, or why not |
|---|---|
| Only the write that waited for the flush fails | `write order lock -^ORDER set ^SENT=1` still records it, as does a `HANG` or a `CLOSE` in between. |
| The next write always fails | A server whose client has gone reads an end of file, and its cleanup then fails. |
| It fails unless that very device has told the program | Built first. It [killed a server](bugs/gone-client-fails-next-order.md) at its next client, and [missed an end of file](bugs/end-of-pipe-fails-sign-off.md) on the other pipe. [A trap could swallow it](bugs/trapped-write-hides-lost-order.md). |
| **It fails unless an error or any input came first, and a run holds nothing for a local socket** | Chosen |

Only a local socket lets a reader stop and know that it has had everything, so only there must the error be exact. On a pipe or TCP, a reader that goes during the commit looks like one that left without reading. A file would record its order too.

A bare `TSTART` can do better, since its output leaves before its commit. If the device has gone, it is rewound, and the engine meets the error at the `WRITE`.

No checkpoint is taken while a loss is unheard. So no rewind can forget it, and each write is then an awaited call, which is tested in one place.

A program that ignores its TCP socket's errors can now get one from Larch. That needs a reset within one commit: a peer that has gone already is found before anything is held.

## Open: scratch that is ahead of its output

A process that is killed in a commit can have set its own `^TMP` after a line that never left. `test_nor_has_it_set_scratch_nodes_after_that` is an expected failure. These cures were thought through, and **none has been built**.

| Option | What stands in the way |
|---|---|
| Commit what precedes the output, flush, and then commit the scratch | Two trips, but a line then leaves before the write ahead of it. Its reader could look for that node in vain, with no fault. |
| A child that tells the outcome from a scratch node | A refused run may have set what was there already, and its false output would leave. |
| A child that asks again by the request's number | Exact, but it needs a client of its own, and dies with its container. |
| The agent, given the device and the bytes with the commit | The likeliest: it outlives the container, and sees both the reply and [the death](wills.md). It needs a message that passes a descriptor for each such run. |

With any survivor, a kill in the flush itself repeats or drops some bytes, and a machine's end loses them.
