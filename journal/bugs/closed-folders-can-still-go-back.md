# `larch upgrade` said that closed servers could go back

**Found by** the tester of the operator's tools.

**How it showed.** A follower crashed during `--confirm`. Every later `larch upgrade` said "anything can still go back", but 0.8.0 refused the folders.

**Cause.** The text went by the cluster's format alone. Folders close a step earlier.

**Fix.** Each server reports its folder's format, and the command names those that can't go back.

**Tests.** `test_servers_that_an_unfinished_confirmation_has_closed_are_named`.

**Cost.** None.
