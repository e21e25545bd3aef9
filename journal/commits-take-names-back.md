# An M commit takes its names back

## The problem

A transaction keeps a name that its program has unlocked after a write, and gives it back if it may be waiting for somebody who needs it. [In 0.10.0](commits-take-no-lock.md) the commit waited 2 s for that name's next holder, and then went ahead. A tester [lost a dose](bugs/slow-holder-overwrites-commit.md) that way every time, with no fault.

Before that, the commit took the name again, and four bugs came of it. All four had one cause, which we had missed: *every* wait for a lock gave the names back, even a wait of a millisecond. So readers and ordered lockers got in between all the time.

## The options

| Option | Verdict |
|---|---|
| A busy name is a conflict, and nothing else changes | Tried by the tester. Programs that lock in one order got `TRESTNOT`. |
| The same, and a lock's wait keeps the names for 5 s | Tried. That case passed. But a program that locks in the opposite order would outlast FileMan's timeout of 3 s. |
| The commit only tests the names, and sends those beyond 1,024 in its parts | Not built. It needs a format, so the bug would last until an upgrade is confirmed. And a test at the commit comes after a guarded transaction's output has left. |
| **A lock's wait keeps them for 2 s or until a deadlock, and the commit takes them back** | Chosen. It is an ordinary lock call, so it needs nothing of the servers, waits its turn in a crowd, and precedes the output. |

The probing call before each lock, the list of refusals and the commit's loop of tests are gone.

## What it costs

A commit whose names were given back takes one more trip for each 1,024. A transaction that awaits its calls saves one at each busy lock.

A session holds at most 20,000 locks. So beyond 19,000 names the commit takes their parents, and [a holder of a sibling can make it fail](bugs/batch-never-commits-beside-open-chart.md).

## Waits that the program never asked for

The lock table fails the last call to join a ring. A tester showed that this was often another program's, over a name that only the library held or wanted.

| Option | Verdict |
|---|---|
| Mark the library's wait, so that the leader fails it in any ring | The right cure. Not built: it changes the lock table and needs a format. |
| Give the names back before every wait | 0.10.0 did. Beside a commit that takes them back, it gives a bare `TSTART` `TRESTNOT`. |
| Ask without joining the line, for the whole 2 s | Not built. In a crowd it would never be served. |
| **The commit asks so if it holds other locks. A first try that can restart asks so for 250 ms, then gives the names back and joins the line once** | Chosen. Bare transactions and later tries wait as before, since they can't afford a conflict. |

## What is left

If the try can't be redone and the holder waits for it, something must fail. It raises `TRESTNOT`, and nothing applies.
