# An M commit takes no lock

Since 0.11.0 [it takes its names back](commits-take-names-back.md).

## The problem

A transaction keeps a name that its program has unlocked after a write, so that [the next holder sees that write](bugs/unlock-before-commit.md). It gives the name back when it must wait for a lock or a child, since that could close a cycle. Until 0.9.0, the commit then took the name again.

That was a lock which the program never asked for, in an order that it never chose. Four bugs came of it: a reader [failed a bare `TSTART`](bugs/reader-fails-bare-transaction.md), programs that lock in one order [deadlocked](bugs/ordered-locks-deadlock-at-commit.md), a crowd [hardly committed](bugs/k17-transactions-crowd-out.md), and 16,384 names needed their ancestors to be free.

## The options

| At the commit, a name that was given back | What goes wrong |
|---|---|
| Is taken again, and the try restarts after 2 s (0.8.0) | A bare `TSTART` raises `TRESTNOT`, where a file commits. |
| Is waited for (0.9.0) | `DEADLOCK` after 10 s, where a file commits. |
| Is only tested, and a busy one is a conflict | Not built. It is the first row with less patience. |
| **Stays given back** | Whatever goes wrong on a file. |

The last is chosen, since programs were written and tested against a file. It deletes about 60 lines. Beyond 16,384 kept names, an unlock simply acts at once.

## What it costs

Say the next holder reads a counter, the transaction commits, and the holder then writes. That update is lost, as on a file, and 0.9.0 prevented it. It needs all of these: the transaction waited after its unlock, and the holder's read and write are in no one transaction or run. The manual's assumptions say so, and say to unlock after `TCOMMIT`.

## Letting a brief holder finish

We had misjudged "as on a file". There a holder's read and write are microseconds apart, and here a round trip, so a tester lost that update in 3 of about 20 rounds with no fault at all.

So the commit now tests those names, and is sent again for up to 2 s while one is busy. After that it goes ahead. It still takes no lock, and raises no error that a file couldn't: if the holder has written what it read, that is an ordinary conflict.
What is left is a holder that spends over 2 s between its read and its write, whose update a file loses too. The price is a pause of 2 s for a commit whose next holder waits for it.
Restarting instead would be legal M, but the new try would wait for ever for a holder that waits for the commit.

The test of that counter has the holder write while the commit waits, which must then restart.
