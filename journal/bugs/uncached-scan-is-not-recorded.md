# A scan through an agent with no cache was not recorded

**Found by** the tester of the fixes to conflicts and rights.

**How it showed.** A loop of queries and gets took 8 MB, and left no line.

**Cause.** Only pages and fills were counted.

**Fix.** So are the bytes of gets, orders and queries.

**Tests.** `test_neither_a_few_gets_nor_one_chart_stand_for_a_whole_global`.

**Cost.** A look-up in a map for each read that reaches a server.
