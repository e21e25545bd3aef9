# Short requests that hide much work (open)

**Found by** the tester of heavy use and the tester of the state machine and the store. The last two were known before.

`KnownIssuesOfLoad.*` show each by counting bytes or cluster time.

| How it shows | Cause | Why the obvious fix is not enough |
|---|---|---|
| A burst of 2 KB groups stops all writes for over a minute. Since [time stands still](bug-long-stall-expires-all.md), no session expires. | The scout weighs neither padding nor the values that `has_value` reads, and a failed group counts for nothing in its entry. | Scouting every conditional group slows ordinary saves, and groups just under `kHeavy` still fill the queue with many seconds of work. The queue needs a bound on work. |
| One group of `exists` conditions, or a block that lists children, takes seconds over large values. | Only gets and answers are metered. | A meter on cursors misses a seek that lands beside a large value, and unpacks its block. |
| Short sets into a running merge stall everybody, and take gigabytes. | Each copies the old value first, once for each merge. | Escrow may have answered them, so the state machine can't refuse them, and the leader learns of a merge only once it has applied. |
| A kill of a merge's source waits while the disks are nearly full. | It needs the copy, and no step is logged without room. | Steps would fill the disks, unless they deleted the source as they went. |
| A lock above very many expired ones is granted late. | It waits until they have been removed, at a set pace. | A grant over freed locks must still give the warning of each. |
