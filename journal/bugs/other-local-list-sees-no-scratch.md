# An M process with another `--local` list found private nodes absent

**Found by** the tester of the manual's warnings.

**How it showed.** `$DATA` was 0 for a node that existed, and a `KILL` of it was undone when its owner halted.

**Cause.** Each process looked for markers only in the globals of its own list.

**Fix.** [Every node now lives in Larch](../scratch-globals.md#private-nodes-removed). There is no list, and M looks for an old release's markers in every global.

**Tests.** `test_the_options_of_an_old_login_script_hide_nothing` and `test_what_an_old_marker_stands_for_is_an_error_until_its_root_is_killed`.

**Cost.** That of removing private nodes.
