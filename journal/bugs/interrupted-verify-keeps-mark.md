# A verify that was interrupted before its digests kept killed data

**Found by** the tester of the [limit on compactions](sparse-table-fills-disk.md).

**How it showed.** On nearly full disks, `larch verify` got Ctrl-C soon after it began. Then all data was killed. No space came back, and writes stayed refused.

**Cause.** Each server pins a view at the verify's mark, for ten minutes or until a digest takes it. [Closing the connection](abandoned-verify-runs-on.md) stops only digests, and a follower has no connection to the command before that.

**Fix.** A server with less than twice its reserve free looks every 5 seconds. While views keep over a table of replaced data, it revokes each mark's view that was there at the last look and has never been read.

**Test.** `Room.ATightDiskTakesKilledDataFromAScanThatNeverBegins`.

**Failed.** Looking only while the disk is short. The reserve shrinks with the store, so the disk seemed to have room until the next writes were refused.

**Not taken.** A shorter life for marks. A live verify may wait 30 seconds for a member that lags, and that should work on disks with room.

**Cost.** On such a disk, a live verify whose digest waits over 5 seconds, for a lagging member or behind three others, may lose its view. It says so, and can be run again. A disk with room still keeps an abandoned mark for ten minutes.
