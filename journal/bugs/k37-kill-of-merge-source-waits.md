# A kill of a merge's source waited for room

**Found by** reading the documents (K37), and shown by the tester of known issues.

**How it showed.** With the disks nearly full, a kill of 1.5 million nodes that a merge was copying had not ended after 20 s.

**Cause.** The kill needs the copy first, and a leader logs no step without room.

**Fix.** The leader tells the state machine that there is no room (`Advised`). The kill then takes effect at once, and deletes all that no merge needs. The rest becomes a
[running kill](../../docs/internals/state-format.md#large-merges), which readers pass over, and which is deleted without any step once the merge has ended or its copy is killed.

**Tests.** `KilledSource.*`, `RunningMerge.AKillOfItsSourceGoesThroughWhileTheDisksAreNearlyFull`. The model of the tree and the replay test now send such kills at random.

**Cost.** The uncopied part frees no space, since it is the only copy of the destination. Later merges over it wait, and so does a 257th such kill.

**Rejected.** Doing this with room too would spare `MERGE ^B=^A KILL ^A` its wait, but would make other sessions' merges wait instead.
