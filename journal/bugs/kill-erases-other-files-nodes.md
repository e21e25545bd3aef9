# A kill in one file erased the same global's nodes in another

**Found by** the tester of the fixes to moving in.

**How it showed.** Two global directories each had part of `^ORD`. One killed it, and `--to-end` exited 0 without the
other's node.

**Cause.** A journal's kill is of that file's nodes, and Larch's is of the whole subtree. Only another file's sets of
the last seconds were spared.

**Fix.** All of another file's sets that are still in memory are spared. Neither an extract nor a journal says in which
file an older or loaded node was, but the database files do. So `--to-end`, once no process has them open, reads their
blocks, and compares each global that is in two of them with the cluster. At a missing node or another value it refuses
to end the move, and names the file, the node and the way on.

**Tests.** `test_a_kill_spares_the_recent_nodes_of_another_global_directory`, and the two after it.

**Cost.** The switch takes longer by one reading of every global that spans regions, unless `--trust-shared` is given.
Only GT.M V7.0's files were tried. Values longer than a block are not compared.

**Not chosen.** The files can't be asked at each kill, since a running site's blocks on disk are late and don't hold
together. Nor does the end set the missing nodes itself: a site that has mapped a global elsewhere may have left an old
copy behind, and only its operator knows.
