# Four interrupted backups made the next fail

**Found by** the tester of the operator's tools.

**How it showed.** "Too many copies of this server are in progress", with none running.

**Cause.** An abandoned checkpoint stayed for 60 s, and the tool waits 30.

**Fix.** When there is no room, those that have been idle for 15 s give way. Dropping one with its connection was rejected, since a copy rides out broken connections.

**Test.** `AbandonedCheckpointsGiveWayLongBeforeTheyExpire`.

**Cost.** One of four copies that stalls for 15 s may lose its checkpoint to a fifth.
