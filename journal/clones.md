# A clone borrows a server's tables

**Problem.** While a cluster has no leader, nobody can read a chart. A restore copied the whole database three times, and needed a backup.

| Option | Verdict |
|---|---|
| A leaderless server answers reads, marked as stale | Signing on writes, so no M program could use it. And a stale answer would look like any other. |
| Ask the server for a checkpoint | It may be stopped, and that would be a second way. |
| **Link its tables, copy its log, and found a new cluster as a restore does** | Chosen. Rights already refuse writes outside named subtrees, so the servers need no change. |
| A cluster of one server | Not built. Raft's rules ask for two stores in several places, and those bear on the real cluster's safety. A clone has two voters and an arbiter. |

**The invariant:** nothing in the server's folder changes. The danger is a table that the server is still writing. A store that is opened beside it could reuse its number, and so empty the server's file.
So the links are first opened only for reading, and just the tables that the MANIFEST names go on. Parity is written after its table, and is left to the clone's own scrub.

The log is replayed only as far as the server noted it to be committed. The rest may hold a save that was refused, and showing that is worse than being a moment old.

**What failed.** We first copied the log and then the store. Under a load the store had passed the copy in three tries of three, and the clone couldn't say how old it was. The log's end is now copied again afterwards.

## Measured

One run each, on a busy machine, from the command to `ready`. Starting an empty cluster takes about 1.3 s of that.

| The server's folder | Seconds |
|---|---:|
| 4 MB | 1.4 |
| 0.6 to 3.7 GB, during a load at full speed | 1.5 to 3.5 |
| 3.7 GB, stopped | 2.2 to 2.4 |

The time depends on the log since the last flush, and on the number of tables. Nothing larger was tried.
