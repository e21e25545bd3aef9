# `compare` called a right load different if a node was in two files

**Found by** the tester of moving in and disks.

**How it showed.** "4 nodes in the files, and 2 in the cluster", and exit 4.

**Cause.** It added up every line.

**Fix.** If a global has more lines than nodes, and they aren't one rising run, the files are read again, and only each
node's last line counts. A pipe can't be read again, so then the message says that repeats may be the cause.

**Tests.** `test_compare_counts_only_the_last_line_of_a_node`.

**Cost.** For such globals, one more pass over the files for each quarter of memory that they fill at 48 bytes a line.
