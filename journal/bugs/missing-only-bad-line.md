# Nodes before a bad line were not stored

**Found by** the tester of the clients.

**How it showed.** With `--missing-only`, or at an overlong line among the first ten, the load stored nothing.

**Cause.** Both read ahead, and dropped what they had at the error.

**Fix.** The part that has been read is stored first, and the parser holds the error until it reaches that line.

**Test.** `test_the_nodes_that_were_read_ahead_of_a_bad_line_are_stored`.

**Cost.** None.
