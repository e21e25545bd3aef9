# Starting a new folder of backups loses the reads in between

**Found by** a tester.

**How it shows.** The archive is stopped, a chart is read, and an archive starts in a new folder. Neither folder lists the read, and `larch access --since` exits 0.

**Cause.** A new archive begins at the log's present end, though the servers still keep the log for the old one.

**Fix.** A `--since` before the record exits 3, as [a time after it](stopped-archive-lists-nobody.md) does. **Still open:** the reads in between are in neither record. A new archive should begin with the oldest entry that the servers keep for any.

**Test.** `test_a_read_between_two_folders_is_listed_or_is_a_gap`, in `tests/process/gateways/test_access.py`.
