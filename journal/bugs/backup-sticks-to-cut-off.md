# Backups failed while their last source was cut off

See [the choice of a backup's source](allow-stale-picks-laggard.md).
