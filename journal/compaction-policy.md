# One policy for the store's own compactions

**Problem.** RocksDB 7.8 doesn't free the space of range deletes by itself, can make a table that spans the store, and never joins small ones. Each cure had been added to the engine as a chore with its own flags,
and they called one another in loops five deep. The engine had 545 lines and three mutexes. Only tests on real tables could reach those loops, and they take up to half a minute each.

| Option | Verdict |
|---|---|
| A newer RocksDB | Would end the wide tables, but set-up must need only Debian's packages. |
| Keep the loops, and hide RocksDB behind an interface | The least change. But news could only arrive between whole chores, and a test couldn't stop one halfway. |
| A function of a snapshot of the disk | Listing the tables is slow in a large store, and most calls need no list. |
| **A state machine that asks the disk what it needs, and returns one action** | Chosen. |

The thresholds are unchanged, and the tests on real tables pass as they were. `Compactor` has the thread, the notes and the calls of RocksDB. A test of 100 random histories, with refusals, full disks and
readers that keep tables, runs against a model of two levels and demands that every kill is freed in the end. The policy's tests take 0.13 s in all.

It is not shorter: the states that the loops held on the stack are now fields. Hearing news between actions also made one new hazard. A span that is killed again during its own compaction must keep its note, so a stretch
now leaves the table while it is worked on.

Surveys and the limit on RocksDB's own compactions left the engine too. With that, and with `checkpoint`, `mending` and `sealed` apart, no two files or folders of `src/storage` include each other.
