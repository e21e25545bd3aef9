# An unreadable last block stopped its server at every start

**Found by** the tester of moving in and disks.

**How it showed.** "Cannot mend a table", and exit 74, with sound parity.

**Cause.** The last block is partial, and Linux reads such a block before it writes it.

**Fix.** Mending writes whole blocks, and then cuts the file to size.

**Tests.** `test_an_unreadable_last_block_is_mended_at_a_start`.

**Cost.** None.
