# A lock on an ancestor waited for over a minute behind locks of seconds

**Found by** the tester of strain.

**How it showed.** Forty M users each held one chart for 2 to 10 s. `lock +^PAT` was granted after 80 s, and bystanders were stopped several times meanwhile, for nothing.

**Cause.** A wait that is being passed *insists*: later calls queue behind it. Its first try lasted 250 ms, each was at most twice the last, and a whole hold lay between two tries.

**Fix.** A try has no set length. `Patience` learns how long the locks in a wait's way last, by watching the oldest end. One rule serves ancestors, shared locks and [lists](pair-of-locks-starves.md):

- A wait insists once the locks that it found have gone, and none in its way is older than those that it saw end.
- It goes on until it is granted, or one lasts twice that long. It also gives up if no earlier wait has ended for that long, since holders may pass it with ever new locks.
- Only an older wait's try can keep it from its own. Up to 32 insist at once, the oldest first.

The referee is not replicated state, so no format changes, and the fix begins with the first new leader. A lock that a run takes in its commit meets the same test as a call.

**Not taken.**

- *Insist from the first second until granted.* One chart that is open over lunch would stop every other for the hour. A holder that waits for its own job to lock would stop them for ever, in a ring that Larch can't see.
- *Let a timed call pass just before it would fail.* VistA times every lock, so the report would starve again.

**What failed.** A lock that needs a stopped call lasts as long as the try. To learn from that doubled the stops, to 9 s within half a minute. So a lock's time before the end of a failed try is not counted, by any wait for an overlapping name.

**Tests.** `LockFairness.*` and `LockTurns.*`. The latter were expected failures. `BusyNames.AndOnlyOnceAndBrieflyForALaterOneThatIsNeverFreed` now takes its endless lock later, because with the old timing nobody is stopped at all, and it demands one stop.

**Cost.** A winning try stops new calls for up to one hold, as any fair rule must, so their timeouts may pass. A try that fails now costs up to two holds, where the first cost 250 ms.

**What stands.** A wait believes in holds of 15 s at once, and in four times as much with each further generation of locks. So above holds of five minutes it takes about five of them. A server that restarts learns anew.
If there is always a holder that awaits another session's new lock there, the name is never free, and nothing tells Larch which calls to let through.
