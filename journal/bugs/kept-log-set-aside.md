# Kept log was set aside with a damaged Raft log

**How it showed.** The whole of `log/` went to `damaged/`, where nothing trims it. That is up to half of the spare room, just when a rebuild needs it.

**Fix.** The kept files are deleted first. Also, one that an operator has deleted no longer counts as rot, which raised `LarchDiskRotting`.

**Test.** `DataFolderTest.KeptLogIsNotSetAsideWhereItWouldTakeTheRoomOfARebuild`.
