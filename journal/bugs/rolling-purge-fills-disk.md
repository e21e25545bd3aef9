# The space of kills under 8 MiB never came back

**Found by** the tester of the state machine and the store, twice: as a rolling purge that filled the disks, and as an empty database that kept 388 MiB.

**Cause.** A range delete was compacted only if it had 8 MiB by itself, and was otherwise forgotten. RocksDB 7.8 doesn't count what lies under one, and later writes went to other keys.

**Fix.** `KilledSpans` keeps the small ones, and their notes stay in the store. After each 8 MiB of kills it joins neighbours with at most a table of live data between them,
and has each such stretch compacted that would free an eighth of a table.

**Tests.** `Room.SmallKillsAddUpUntilTheyAreWorthACompaction` and `Room.TheyDoSoBetweenLiveNodesAndAcrossRestarts`.

**Cost.** More compaction after such kills. The notes are the same records as before, so no format changes. Scattered kills can leave about an eighth of the tables around them as garbage,
and beyond 8,192 waiting spans the least useful are forgotten. Small kills made by earlier releases have no notes, and are not found.
