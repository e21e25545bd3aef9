# An unreadable last block stopped its server at every start

**Found by** the tester of moving in and disks.

**How it showed.** "Cannot mend a table", and exit 74, with sound parity.

**Cause.** The last block is partial, and Linux reads such a block before it writes it. And any failed read counted as
the whole disk's, which leaves no mark.

**Fix.** Mending writes whole blocks, and then cuts the file to size. A part of a table, the MANIFEST or the log that
fails eight times running, while a file near it can be read each time, counts as damage, so the server rebuilds itself.

**Tests.** `test_an_unreadable_last_block_is_mended_at_a_start` and
`test_sectors_that_a_start_can_neither_read_nor_mend_lead_to_a_rebuild`.

**Cost.** A bad sector in the log's unused end costs a whole rebuild. One in a small file such as `identity` still stops
each start.
