# Another process's exit took a running OMI program's locks

**Found by** the tester of the fixes to OMI and asyncio. No release had this bug.

**How it showed.** Its client id was by chance that process's id, and it read its first grant late.

**Cause.** [The named process](dead-omi-program-keeps-lock.md) counted as the reader though the look had failed.

**Fix.** It counts only once it was seen to run as a reply was read.

**Tests.** `test_a_strangers_exit_ends_no_lease_though_its_id_was_given_as_client_id`.

**Cost.** None.
