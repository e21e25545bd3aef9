# The end of a move named only one file that had lost nodes

**Found by** the tester of the last fixes to moving in.

**How it showed.** A kill took nodes of two other files. An operator who did what `--to-end` said put back only one's.

**Cause.** [The check](kill-erases-other-files-nodes.md) reported one file for each global.

**Fix.** It names every one.

**Tests.** `test_the_end_reads_every_kind_of_node_of_a_spanning_global`.

**Cost.** None.
