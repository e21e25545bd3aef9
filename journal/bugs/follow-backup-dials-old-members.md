# An archive that had outlived all its servers took no backup

**Found by** the third tester of the operator's tools.

**How it showed.** After all three were replaced and the log had a gap, every try said that no server leads.

**Cause.** Each try made a new client from the addresses that were read at the start.

**Fix.** It takes the members that the archive's reports have learnt.

**Test.** `test_an_archive_takes_its_backup_from_servers_that_its_file_never_had`.

**Cost.** None.
