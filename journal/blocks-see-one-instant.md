# A block's tries see one instant

## The problem

M's tries are checked at each read. Those of Python, C and C++ were checked only at the commit, so [a failing one](bugs/failing-try-reads-torn-values.md) could print, send or loop on a state that never was.

## The options

| Option | Verdict |
|---|---|
| A view for each try | Not built. Every transaction would open and close one on all replicas, and no cache could answer it. |
| The read carries its check | Not built. It needs a new message, and a look at the leader's window of writes for every answer. |
| Check each answer by itself, as M does | A pipeline of 100 uncached calls took 297 exchanges with the test's fake leader, in place of 1. |
| **The same, but answers that have already come share the question** | That pipeline takes 2. |

`BlockInstant` uses M's `OneInstant`, which moved to the client. It asks nothing if the answer is the try's first, is from a copy that the process had before the try, or follows only copies that still hold. Otherwise it asks the leader whether anybody has written there since the try's instant. Only if that is doubtful does it check all the reads, through the log.

## What it costs

Three runs of 4 s each, alternating with 0.10.0, on a machine at a load of over 100, so only the shape counts. In commits a second:

| Python's `transact` | 0.10.0 | Now |
|---|---|---|
| One clerk reads four nodes and sets one | 165, 278, 220 | 173, 174, 306 |
| Eight draw from one counter | 149, 193, 258 | 119, 167, 298 |
| Eight draw from two | 158, 156, 336 | 119, 174, 209 |

A contended commit took 1.99 tries, up from 1.9. A turn now waits for the last one's commit, since its answers must be of a state that existed.

## What I guessed wrong

I took the answers in one message to be of one instant. They aren't: the server reads each from the moving store, and gives them one date only as a lower bound.

A try that is cut short hasn't shown all that it needs, so a function that reads 200 busy nodes could gain only a few in each try. I first had them claim whole globals, as M does. That [stopped every writer of a file](bugs/retry-stops-writers-of-whole-global.md), and still took [13 to 15 tries for 24 globals](bugs/report-needs-a-try-for-each-global.md). A third or later try now adds each node to its claim as it comes to it: 4 tries, and an unrelated save takes 0.03 s in place of 1.2 s.

A walk's page counts only as far as its loop has got. But a check that moves the instant must cover the rest of the page, which the loop may yet see. So it sends two checks in one trip, and if only the rest has changed, the try is lost when the loop goes on. To fetch the rest again would be better, but a loop's step can't wait for the cluster in every language.

## M's handlers

The same rule doesn't end [a handler's later instant](bugs/trap-reads-later-instant.md). A block's read can fail, since its program is ready for `conflict`. To restart a handler or raise an error in it [was tried](bugs/restart-in-trap-drops-transaction.md), and was worse. It would need the old value, and by the time a handler begins, no server may have that. Only a view from the try's first read would do.
