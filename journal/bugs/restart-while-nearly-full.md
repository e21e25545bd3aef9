# A follower that was away for 20 s filled its own disk, and never started again

**Found by** the tester of heavy use.

**How it showed.** On nearly full disks it began a rebuild, ran out of space, and exited at every start.

**Cause.** A leader that is short keeps almost no log, so the follower needed a copy of the store. Nothing checked that it would fit, and no start removed the part that had arrived.

**Fix.** A rebuild begins only if it leaves 64 MiB free. Otherwise the server stays up, says what it needs, and tries again after 5 s. A start with less than that free removes `incoming/` first.

**Test.** `DownloadTest.ACopyThatWouldFillTheDiskIsNotBegun`.

**Cost.** The follower stays behind until there is room. Deleting its own store first would make room, but would give up a copy of the data while the cluster is already in trouble.
