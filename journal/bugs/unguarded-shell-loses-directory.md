# An unguarded shell lost its directory when that was made again for another port

**Found by** the tester of [the fix for other clusters' directories](other-directory-same-cluster.md), which brought it.

**How it showed.** Each reference raised `%LARCH-E-INVALID`, until the shell ran `gtm-env` again.

**Cause.** The port knew only the agent's mark in the file's name, and not which folder the process was set up for.

**Fix.** The name now holds the folder's variable, as the local file's does. M expands it before it sends the name, so it vanishes only in a shell of that folder, and the port accepts that form, [unless the shell has been pointed elsewhere](repointed-shell-kills-production.md).

**Test.** `test_an_unguarded_shell_keeps_its_directory_when_that_is_made_again_for_another_port`.

**Cost.** None.
