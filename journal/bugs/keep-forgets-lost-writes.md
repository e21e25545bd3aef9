# `--keep` saw that a backup held lost writes, and later deleted it

**Found by** the tester of the fixes to moving in.

**How it showed.** After a return to old disks it exited 1, but once the source had dropped that log it exited 0.

**Cause.** The only sign was in one server's log.

**Fix.** It leaves the file `parted-CLUSTER` in the folder, which 0.8.0 ignores, and asks every sound server for the
entry.

**Tests.** `test_keep_deletes_nothing_from_a_folder_that_has_lost_writes`.

**Cost.** A few more calls for each old backup.
