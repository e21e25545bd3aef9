# `$QUERY` skipped the nodes of a job of 0.8.0 that was just halting

**Found by** the tester of rights and upgrades, in the change that removed private nodes.

**How it showed.** In 5 of 15 halts it gave the marker's name, and then nothing.

**Cause.** It found the marker, and then read it again to learn the first node. By then it had gone.

**Fix.** It uses the value that came with the query. An `$ORDER` or `$QUERY` inside a root that meets a new marker raises the error too.

**Tests.** `test_a_query_finds_the_first_node_of_an_old_job_that_is_halting`.

**Cost.** None.
