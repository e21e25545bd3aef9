# `verify` passed a damaged table

**Found by** the tester of the operator's tools.

**How it showed.** With one byte of a table flipped, `verify` exited 0, and the next full backup stopped that server.

**Cause.** The digest reads through cursors, which take blocks from the cache and never open a filter.

**Fix.** After its digest, each server reads every live table from the disk, and compares it with the checksum taken when it was written. RocksDB's own `VerifyFileChecksums` was not used, since it would trust the page cache.

**Test.** `test_verify_finds_damage_in_a_block_that_no_read_would_fetch`.

**Cost.** `verify` reads the store twice, and drops each table from the page cache before it reads it. The MANIFEST is still read back only by a backup or a start.
