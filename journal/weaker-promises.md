# Where 0.8.0 promised less

The list of 0.8.0's promises had 22 places where its manual promised less than the specification, or than 0.7.0. Each is *kept* if the stronger promise now holds and is stated. Otherwise the row says why not. *Open* means that it isn't kept, and that nobody has shown that it can't be.

| | Subject | Outcome |
|---:|---|---|
| 1 | A time read after a write | [Kept](bugs/k7-time-precedes-write.md). |
| 2, 8 | Private scratch nodes | [Kept](bugs/k5-scratch-unreadable-then-lost.md): they are gone. |
| 3 | Clocks that stop in a pause | Open, for its price. The belief in a lost lock [can't be prevented](bugs/k26-pause-stops-every-clock.md), and its writes are refused. The stale read can, but only by a message before its answer is used. The hospital's actions average 820 reads, so awaiting each would take seconds. An M run might confirm all of its reads with one, which nobody has tried. |
| 4 | Promotions | An old site's return is kept. Passing a silent site [needs the operator](promotion.md#passing-silence), as no server can know what that site did. |
| 5 | A stopped OMI program | [Kept](bugs/stopped-omi-program-keeps-lock.md) where the agent can tell which process it is. Open otherwise, as the README says. |
| 6 | The other known issues | Each is fixed, or is open and still in the README. |
| 7 | When a write is acknowledged | No weaker for anybody who can observe it. A deferred write is the program's own choice. An M run tells nothing outside its process until it has applied, so a process that dies in one can't be told from one that died just before it. `--no-runs` awaits each write. |
| 9 | Promoting, forcing, and snapshots of memory | The specification asks that one machine's crash lose nothing, which needs none of these. The first two are for the loss of a majority, and refuse while a newer copy answers. A cut-off site can't be told to stop. A snapshot of memory is a machine that lies about its past. |
| 10 | A retry's reply | Kept, and stated again. An expired session can't retry, so its hour of asking is beyond the specification. OMI has no request numbers that outlast a connection, so no server can know a repeat on a new one. That doesn't explain why another agent can't wait out an unanswered update, but a new connection is a new session, and so beyond the specification. |
| 11 | A dead holder's 10 s | Open: under very short terms it is [260 s or more](bugs/dead-lock-outlasts-failovers.md), unless the holder's only agent lives to say that it is silent. Time with no leader can't count, since a live holder can't renew then. A cut of 7 s is what a lease of 10 s leaves after the gap between renewals and reconnecting. |
| 12 | Refusals that can't be retried | `outcome_unknown` comes from a timeout that the program chose, or the commands' 15 s. With none, it needs an exit, a fork, or a session that was abandoned or long forgotten. `SET $PIECE` and `SET $EXTRACT` reach Larch as the engine's separate get and set, and a `MERGE` from a variable as many sets. None is atomic on a file either, and `TSTART` makes each so. Open: the library might do that itself. Open too: nearly full disks can still end a session. |
| 13 | Waits that hold up others | A waiter [gets its turn](bugs/k20-ancestor-starves.md) only if later conflicting calls wait, and so does a transaction. The specification's 200 other clients are still served, unless they want the same names or nodes. |
| 14 | Walks, and large kills | A walk fails sooner than tear, and can be begun again. A loop of `$ORDER` has the specification's own promise, that it skips nothing. For kills, see [K19](bugs/k19-large-transaction-stops-writes.md). |
| 15 | Size, speed, and a power cut everywhere | Size and speed are open, and need machines that we lack. After such a cut no disk can show that it isn't an old copy, so a majority [might lack a write](doubtful-disks.md) that the missing voter has. |
| 16 | Warnings and fences | The fence's stronger rule never stopped holding: the rig and the simulator both check it. It is stated again. Open: a needless warning has no stated bound, though its cases could be listed. There are more now, since M and OMI [leave it for a program that can hear it](../docs/locks.md#what-a-grant-says), and a missed one is worse. |
| 17 | Late timeouts, lists and deadlocks | Open: a lock's timeout can be up to 2 s late behind a claim, and 5 s in an M transaction. For lists, see [the pair of locks](bugs/pair-of-locks-starves.md). Open too: a timeout under 10 ms hides a deadlock, so a program that keeps its locks and tries again never learns of it. |
| 18 | Blocks | Open, by choice: a write of the same value is a rival, and a repeated read may change. 0.7.0 shows that neither need be, and 0.8.0's changelog has the step. A failing try's reads are now of one instant in M. Elsewhere its result or exception is [judged before it leaves](../docs/transactions.md#conflicts). The 200 ms [no longer count waiting](bugs/starved-leader-refuses-conditions.md). |
| 19 | A silent voter, and a frozen steward | The first is the proven price of [outlasting a reboot](vouching.md) while one is away, and lasts until the second voter returns or an operator acts. The second ends with the steward's lease. It is open, since stewards are only for speed. |
| 20 | The GNP port, and scratch roots | The port gave wrong answers that [no server can mend](no-gnp-port.md). Another job's `^TMP` can be read again. A transaction can't be atomic across Larch and a local file, so it is refused. |
| 21 | Exits, `ExitStack` and long lines | 0.7.0 had the same three limits, and its manual stated the first two. A library has no hook before the statics of an `exit` on [an unknown thread](bugs/k27-callbacks-on-destroyed-statics.md), and can't guard Python's own code against Ctrl-C. The long line is GT.M's limit, and `extract` [now names it](bugs/extract-that-gtm-loads-in-part.md). |
| 22 | What was no longer stated | The targets for stalls and OMI's refused writes had kept their tests, and are stated again. So is leaving a silent agent after 2 s. Open: `share` has the cluster's timeout, as `LOCK` has, so row 17 applies. |
