# A resumed `load --to` made a damaged backup

**Found by** the tester of backups, by reading.

**How it showed.** With a byte flipped in an interrupted load's tables, the load resumed, and its backup could not be
read.

**Cause.** Old tables were checked by size alone, and those of a sorted file go into the backup unread.

**Fix.** A resumed load checks their checksums, and starts again if one fails.

**Tests.** `SoIsWorkThatNoMergeWouldRead`. `ABadBlockInItsWorkFailsOneTryOnly` became `WorkWithABadBlockIsDoneAgain`, as
no try fails now.

**Cost.** A resumed load reads its earlier work once.
