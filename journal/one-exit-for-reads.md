# One exit for a try that only reads

## The problem

An M process reads copies that follow the log and have no lease. A run or a transaction that had only read could end without a commit, in three places, each with a test of its own. Those tests were written for leases, under which a copy that holds is current.

Testers found four wrong answers in one round, three with no fault: [a read before a grant](bugs/commit-passes-read-before-lock.md), [one before a busy lock](bugs/busy-lock-passes-stale-read.md), [a record that stayed empty](bugs/next-record-stays-absent-after-clock.md), and [a kill of one](bugs/kill-of-new-record-is-dropped.md). Their random programs met each of them 2 to 24 times in two minutes. The simulator met none: it didn't know that a grant raises what a program must see, and let a transaction's instant lie before its own inputs.

## The options

| Option | Verdict |
|---|---|
| Guard each source of answers: copies, the memo, the overlay | That was the design. The memo had a guard and the overlay had none, and no such guard sees a grant that comes after the last read. |
| Let no copy vouch below the floor, in `restamp` | Not built. That function also dates a commit's reads and narrows claims, so saves would meet needless conflicts. |
| Always commit | Not built. A warm view would go through the log, where it now waits once for news, or not at all. |
| **Guard the exit** | A try ends without a commit only if it wrote nothing, and its copies hold once the agent has reached the whole floor. |

The order matters: the floor is renewed and found reached before the copies are tested. `Transaction::stands_here` takes the first as an argument for that reason.

With the exit guarded, marking a read as early is only a choice of how to wait: for news, or for a commit. So the memo's guard, the count of repeats and the shortcut for a lone read are gone, and `EarlyReads` holds what is left.

The simulator now knows both, and its programs read before locks, try busy ones and look at empty records. With the floor left out of the exit, 3 of its first 400 seeds fail.

## What it costs

The hospital's thirty actions wait no more often than before. A transaction that only reads takes a trip if a grant or an input follows its last read.

## What the exit doesn't cover

A try that awaits its calls can show its reads by a rollback, with no exit at all. [What it remembers](bugs/second-try-reads-past-its-turn.md) therefore ends at an input. I first meant to trust a turn's answers until the turn's time was over. But a failover ends a turn unseen, and the client can't tell when its turn began.

To forget the gaps that a try has stepped over would make a purge that reads the clock step over all its kills again each time. They are checked instead.
