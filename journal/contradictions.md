# Where 0.8.0's documents contradicted each other

The list of 0.8.0's promises had 24 such places. *Open* means that words alone can't settle it.

| | Subject | Outcome |
|---:|---|---|
| 1 | Exceptions beyond the known issues | Scratch nodes are fixed. Open: the wait of 12 and the M commands of 3 are in the manual, but are less than was first promised. |
| 2 | Scratch nodes on no disk | Fixed in the product: they are all in Larch. |
| 3 | "Atomic at any size", but not in M | promises.md says that some M commands are several calls. So does data-model.md. Open: making them atomic needs the product. |
| 4 | A failed call "changed nothing" | larch.h names the barrier and the unlock. |
| 5 | Why a deferred write is refused | performance.md names lost rights too. |
| 6 | `expired` and locks | sessions.md says to stop acting on them and to close, which is right in both cases. |
| 7 | A deferred write over a limit | It ends the session, and sessions.md says so. So does data-model.md. |
| 8 | "An outage expires nobody" | sessions.md has the condition of promises.md, and names full disks after `outcome_unknown`. Open: a far agent's sessions [can expire as a run of short terms ends](bugs/short-terms-expire-distant-sessions.md). |
| 9 | When leases stand still | sessions.md defines a steady leader as `short_terms.h` does, and gives the longest hold of a renewal, 0.5 s. That is [less than the specification's plain 10 s](weaker-promises.md). |
| 10 | A wait for a busy ancestor | [Fixed in the product](bugs/k20-ancestor-starves.md), but for three cases that locks.md and the README give. |
| 11 | "A transaction can't starve" | The sentence points to the ways of losing. Open: removing those needs the product. |
| 12 | 1.5 s or 2 s behind a claim | It is 2 s behind dead claimants, as `claims.cpp` and transactions.md say. So does locks.md. |
| 13 | The next holder "is warned" | promises.md says: if work was unfinished. With `hold`, a warning fails the first try, so it isn't lost, and c-and-cpp.md says that. |
| 14 | Fencing numbers | Both headers say "conflicting", as locks.md does. |
| 15 | The time of day | promises.md lists its uses. |
| 16 | Gaps in the feed | Fixed in the product: changes wait for the feed, on disk if need be. changes.md has lost the caveat. |
| 17 | A cut-off old site and the wait of 11 s | replication.md says which leases it outlasts: those given before the site was fenced or switched off. |
| 18 | `databases` and `/larch.dat` | The changelog was right. configuration.md says that only the empty name is implied. |
| 19 | Values that never held together | Fixed in the product for M, whose tries read one instant. gtm-programs.md has the exceptions, for handlers. |
| 20 | A large merge "holds up no other session" | performance.md speaks only of unrelated calls, and says when the feed holds up even those. |
| 21 | "No call fails" under overload | [Fixed in the product](bugs/starved-leader-refuses-conditions.md): conditions are judged by their own cost. |
| 22 | M waits for ever, but `LOCK` gives up | Fixed in the product: a timed `LOCK` waits too. |
| 23 | Exit codes | command-line.md has them all, and `larch --help` gives 3 and says that some commands have others. |
| 24 | Which engines M needs | gtm.md is right: two are tested, and others are probed. The README now says so. |
