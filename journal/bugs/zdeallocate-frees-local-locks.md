# `ZDEALLOCATE` of a name in Larch freed every local one

**Found by** the tester of GT.M and OMI. Two processes held `^TMP("spool")`. It is very likely the local lock that the random programs once found free.

**Cause.** With no local name, GT.M takes the command for the argumentless one.

**Fix.** One of [the hooks](nested-lock-drops-names.md) hides the list of local locks while such a command runs.

**Test.** `test_zdeallocate_of_a_name_in_larch_frees_no_local_one`, `test_random_programs_with_local_names_get_the_same_locks_as_on_a_local_file`.
