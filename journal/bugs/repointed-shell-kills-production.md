# A shell that was pointed at production killed its global through test's directory

**Found by** the tester of [the fix for unguarded shells](unguarded-shell-loses-directory.md), which brought it. The shell had been set up for test's folder, and was then given a site's directory and production's `GTCM_0` by hand.

**Cause.** Every port accepted a directory from the shell's own folder, whichever port the shell had been set up for.

**Fix.** The file's name also holds `$GTCM_0`, `$ydb_cm_0`, and a variable with the address that `gtm-env` gave. The port takes the shell's word only if the first is still that address, and the second is unset.
To compare the port's number would refuse a forwarded port, and admit a tunnel to another machine's port of the same number.

**Test.** `test_a_shell_that_is_pointed_at_another_port_is_refused_its_folders_directory`.

**Cost.** The open's message is longer.
