# Each open walk over large values kept 4 MB on the leader

**Found by** the tester of heavy use.

**How it showed.** 400 walks over 24 values of 1 MB grew the leader by 1.5 GB, with `memory` at 64 MiB.

**Cause.** A view's three iterators each owned the unpacked block at which they stood in every level, outside the cache.

**Fix.** When a cursor of a view ends, it moves its iterator past the last key, where RocksDB lets go of every block. So only the pages being read keep any.

**Test.** `Room.AViewKeepsNoBlockBetweenItsPages`.

**Cost.** Each page seeks once more, and reads again the blocks at which it starts. That is most for values of a megabyte, where a page is one block. It has not been measured.
