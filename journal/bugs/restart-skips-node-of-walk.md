# A restart skipped a node of a call-out's walk

**Found by** the tester of the clients and connectors, as a lead.

**How it showed.** A transaction took a node by `$&larch.next`, restarted, and got the one after it.

**Cause.** A restart doesn't take a walk back.

**Fix.** That walk's next step fails. To repeat the node would be wrong for a program whose variables still hold it. Also, a group no longer fails for the restart of a transaction in which it had no step.

**Tests.** `test_a_restart_skips_no_node_of_a_walk` and `test_a_restart_of_a_later_transaction_fails_no_group`.

**Cost.** Such a program must take each node before its `TSTART`.
