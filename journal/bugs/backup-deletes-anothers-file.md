# A backup deleted a file that was not its own

**Found by** the tester of the operator's tools, by reading.

**How it showed.** A file in the folder's `files/` with a name of 32 characters was gone after a backup.

**Cause.** Any name as long as a checksum passed for one.

**Fix.** It must be hexadecimal too.

**Tests.** `test_a_backup_deletes_no_file_of_anothers`.

**Cost.** None.
