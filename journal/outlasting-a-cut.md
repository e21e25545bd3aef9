# Outlasting a cut

**Problem.** After a cut of 10 s, every M process of a clinic was dead, even one that sat at a menu with no lock. All had to sign on again, at once. ECP allows 60 s, and then reconnects.

## The options

| Option | Verdict |
|---|---|
| A longer lease | No. A dead machine's locks would stop everybody for as long. |
| The process opens a new session if it thinks it held no lock | Unsafe twice. It may have unlocked in a run that never applied, and would write behind the next holder. And its `$JOB` seemed dead meanwhile, so a cleaner may kill `^TMP($JOB)` after it has gone on. |
| Reserve `$JOB` past expiry, and open a new session in one logged step, whose reply settles the writes in doubt | Safe, but not built. The new session must inherit the request numbers, stored replies, views, signals and label, and keepers must not drop its deposits. What is left is the old session under another id. |
| **The session gets another lease, if the cluster sees no other lock** | Chosen. It is about 25 lines of the state machine, and no line of a client but the wish. |

## The rule

When a lease lapses, a session that asked for it at its `Open` gets a *reprieve* of 10 s, up to 92 in a row. It must be open, and neither hold nor await a lock but its job's number. Each lapse tests that anew. A ping or a request ends the count.

The invariant: **no lock but a job's number outlasts its holder's silence by more than a lease.** The simulator checks it against its own model of locks, by the log's clock. Half of its random M processes ask for reprieves.

To the process, a long cut is then the same as a long time with no leader, which it always had to outlast. It is `in_doubt`, so it reads no copy, and its calls wait.

| Danger | Why it is none |
|---|---|
| A write in doubt | It is sent again under its number. |
| A run under way, its assumed locks and its held output; a transaction | The commit is tested as ever, and the output waits for that. |
| An unlock that never applied | The cluster sees the lock, and the session expires. |
| A lock call that arrives late | It renews the lease, and the next lapse finds the lock. Without that renewal, a process that came back could lose a new lock before its first ping applied. |
| A waiter that was told of its grant ahead of the log | A waiter gets no reprieve. To send its call back instead would leave it with a lock that the log never granted. |
| `^TMP($JOB)` | The number stays locked, so `ISPROCALIVE` is true. |
| Old copies, or old rights | A floor is trusted for 400 ms, and the agent attaches anew. |
| The label and the record of access | They are the same session's. |
| An operator's ending, a promotion, a forced election | The session is no longer open, so it gets no reprieve. A restore gives none. |

"An expired session stays refused" needs no exception.

## What it costs

A killed process seems alive for 15 minutes, and keeps its views. A write that it had sent, and that only a keeper got, can apply at a failover within that time, and not just within 10 s. So the option is off by default. [The write](bugs/dead-reopen-job-writes-later.md) was ended later, and [the killed process](bugs/killed-reopen-job-seems-alive.md) unless its machine dies too.

A silent session costs one changed row every 10 s, which is a tenth of what its pings did.

The agent could report a closed socket, and so free a killed process's number at once. That was left out: a socket also closes when a client reconnects.
