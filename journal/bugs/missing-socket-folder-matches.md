# A socket's missing folder matched every other missing one

**Found by** the tester of [the fix for one path in two places](same-path-other-cluster.md). Test's `gtm-env` ran before its socket's folder existed. While production's folder was gone for a restart, a `KILL` through test's directory reached production.

**Cause.** A failed `statx` was hashed as zeros, on both sides.

**Fix.** A missing folder has no mark, and so matches nothing.

**Test.** `test_a_missing_folder_of_a_socket_is_not_taken_for_another`.

**Cost.** None.
