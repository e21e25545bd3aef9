# Behind a backlog between servers, a dead holder keeps its lock for over a minute

**Still open.**

**Found by** a tester of the core.

**How it showed.** Three voters were 10 Mbit/s and 40 ms apart, and 3,000 sessions each saved 7 KB a second. A killed holder's lock passed after 78 s, and every live session was in doubt meanwhile.

**Cause.** The leader logs up to 32 MiB ahead, which is 27 s of that link. Pings and unlocks queue behind it, and cluster time stops whenever 3 s of it are unapplied.

**A lead.** Bound the backlog in time: `Proposer::has_room` should be false for ordinary requests while the oldest unapplied entry is over a second old.

**Test.** None yet.
