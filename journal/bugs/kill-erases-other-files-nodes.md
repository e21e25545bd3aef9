# A kill in one file erases the same global's nodes in another (open)

**Found by** the tester of the fixes to moving in.

**How it showed.** Two global directories each had part of `^ORD`. One killed it, and `--to-end` exited 0 without the
other's node.

**Cause.** Only another file's sets of the last seconds were spared.

**Fix.** Only in part. All of another file's sets that are still in memory are spared, and they stay there until 16 MiB
more have come. That often covers a clock that was set back, too. Older sets, those before a restart, and loaded nodes
still go. Neither an extract nor a journal says in which file a loaded node was, so this case reads just like a plain
kill. A whole fix must read the site's global directories.

**Tests.** `test_a_kill_spares_the_nodes_of_another_global_directory`, which is an expected failure for a loaded node.

**Cost.** That memory, for each region.
