# A leader that could not commit expired every session

**Found by** the tester of power cuts and changes of members.

**How it showed.** One follower was copying the store and the other crashed. The leader stayed in office for 110 s without a commit. When commits resumed,
all 6,000 live sessions expired.

**Cause.** The leader logged time with every tick, but dropped pings once its queue was full. The log so held over 10 s with no renewal.

**Fix.** `Proposer` logs no time for 2 s after a ping was dropped, which is long enough for that client's next one. Nor does it while 3 s of logged time
are unapplied. The second rule is for a session whose `Open` is in the log but unanswered: it can't ping, and its repeated `Open` is refused long before pings are.

**Tests.** `LongStall.*`. Each rule has a story that fails without it.

**Cost.** A dead holder's lock and a lock's timeout are put off by the stall, as they are with no leader. No format changes.

**Wrong guess.** Stopping time only while the queue is full looks enough, but when commits trickle there is room at most ticks, and the same client's pings can be dropped ten times running.
