# A flipped bit that hid half the database

**Problem.** One bit was flipped in the first block of a middle table. `extract` then exited 0 with half the nodes, and a merge made the replicas differ.
RocksDB 7.8's merging iterator doesn't look at a level's status as it steps into that level's next file, so the level just seems to end. Pull request 11782 fixed it upstream, long
after Debian 12's version. Our test had flipped a bit in the middle of a lone table, where the error does come through.

| Option | Verdict |
|---|---|
| A newer RocksDB | Set-up must need only Debian's packages. |
| Check `status()` after every move | The error is dropped below the iterator that we can see, so it says ok. |
| Check blocks in our file system wrapper | It sees reads, not blocks: read-ahead spans many, and their bounds are in the index. |
| Wrap the table factory | That needs headers that Debian doesn't ship. |
| Verify every table at start | Hours at 2 TB, and blind to later damage. |
| **Have the linker wrap `BlockFetcher::ReadBlockContents`** | Chosen. |

Every block of every kind is read, checked and decompressed in that one function, for gets, iterators and compactions alike. So one wrapper also covers a
file that is cut short, and the filter errors that RocksDB ignores by design. It costs one test of a status for each block read. We link RocksDB statically, and
the link fails if a version has no such function. The price is a dependency on one internal name.

RocksDB's message names the file, which tells us whose store to mark. A backup that is only being described has no watch, so its damage is still an exception, not an exit.

`DamageDeathTest` harms the first, middle and last blocks, the filter and index, and the file's length, and reads in both directions.
