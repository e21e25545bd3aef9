# Starting a new folder of backups loses the reads in between

**Found by** a tester.

**How it shows.** The archive is stopped, a chart is read, and an archive starts in a new folder. Neither folder lists the read, and `larch access --since` exits 0.

**Cause.** A new archive begins at the log's present end, though the servers still keep the log for the old one.

**Not fixed,** for lack of time. [A question that begins before the record](stopped-archive-lists-nobody.md) gets a warning, and one that lies after the old record exits 3. But a new archive should begin with the oldest entry that the servers keep for any, and a `--since` before the record should exit 3.

**Test.** `test_a_read_between_two_folders_is_listed_or_is_a_gap` is an expected failure.
