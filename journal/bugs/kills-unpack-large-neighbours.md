# Kills of missing nodes unpacked their large neighbours

**Found by** the fixer of [uncounted work](uncounted-work.md).

**How it showed.** One block killed 3,000 missing nodes, each just before a value of 1 MiB. A bystander's write waited 885 ms.

**Cause.** A kill seeks to its first key, and ends on the next value, which the store unpacks. `Clearing` charged only for what it deleted.

**Fix.** If a try read from a table, it is charged for the neighbour's length or the bytes read, from 64 KiB up. The length counts because such values may compress to nothing.
Once the ration is spent, the write's further kills become range deletes, as a flood of middling kills does. That choice is each store's own, and no reader can tell. The bystander now waits 66 ms.

**Test.** `LargeNeighbours.NorDoManyKillsOfMissingNodes`.

**Cost.** Those range deletes slow readers until the memtable is switched, which follows the write. Beyond about 125 such kills a second, other kills find the ration spent too.

**Rejected.** Index keys just below the next block would spare a seek between a short and a long value, but not one between two long values.
