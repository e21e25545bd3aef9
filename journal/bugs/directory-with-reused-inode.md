# A `KILL` through a new test directory killed production's global, if it had an old directory's inode

**Found by** the attempt to reproduce [a reused identity of a folder](folder-without-time-of-birth.md). The `KILL` went through although the two identities differed.

**Cause.** GT.M knows a directory that it has loaded by its device and inode, and doesn't keep it open. Once `gtm-env` has replaced it, or its folder is deleted, ext4 soon gives that inode to another file.
If that is a directory, a process from before never reads it, and uses the old one. It does so with local files too.

**Fix.** The library maps each directory that the engine reads, which keeps the inode taken until the process ends.

**Test.** `test_a_directory_is_not_taken_for_a_deleted_one_with_its_inode`. Without the fix it fails where inodes are used again, as on ext4.
Without the guards it is an expected failure, which is skipped if no new file gets the inode.

**Cost.** One page of addresses for each directory.
