# A backup failed on a follower that was copying the leader's store

See [the choice of a backup's source](allow-stale-picks-laggard.md).
