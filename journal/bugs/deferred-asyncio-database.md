# Deferral stayed on beside a database with ASYNCIO

**Found by** the tester of GT.M and OMI. Another process read of a write that was then lost.

**Cause.** Such a file is opened with `O_DIRECT`, so reading nine bytes of it failed, and a failure counted as no database.

**Fix.** It reads one aligned block, and a file that can't be read counts as a database.

**Test.** `test_a_shared_file_with_asyncio_ends_deferral`.
