# Root's first `gtm-env` locked other users out

**Found by** the tester of the fixes for M. The second user of `^TMP` got `REQRUNDOWN`.

**Cause.** Root owned `scratch.dat`, and is not in the users' group. In that case Debian's GT.M gives the file's shared memory to the group of its own programs.

**Fix.** A file that root owns gets mode 060. For a file that only its group may use, GT.M always takes that group. Root's next run mends an existing file.

**Test.** `test_two_users_share_the_local_globals_though_root_ran_gtm_env_first`.
