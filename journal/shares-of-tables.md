# A shared table has a reserve beyond its limit

**The problem.** One agent could fill the table of sessions, of locks or of views, whatever its rights.

| Rule | Verdict, by arithmetic |
|---|---|
| A certificate may take half of what is left | It halves the documented limits of a site that has one certificate. |
| The last quarter is for those under an equal share | With two greedy agents the second takes all of that quarter, which is under its third. It also takes a quarter off the documented limits. |
| **A third more, for whoever has no more than it leaves** | The limits stand. Each further greedy agent gets half of the rest, so it is never used up. Large replies already had such a rule. |

| Where | Verdict |
|---|---|
| At the leader, before the log | It needs no format. But it sees the tables late, by up to 65,536 calls of 1,024 names each, and a refusal has to be logged anyway to use up its number. |
| **In the state machine** | Exact, and the same test as before, so escrow's previews agree. The leader puts a hash of the certificate's name into each `Open`. |

Counting a certificate's use only when a table is full would have touched less code. But each refused call of the greedy agent
would then visit all its sessions, on the applying thread.
