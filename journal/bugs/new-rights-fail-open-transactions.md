# Any change of rights failed that agent's open transactions

**Found by** the tester of the record.

**How it showed.** A lone transaction read a node, and `larch rights` then added another global to its agent's rights. The commit failed as `conflict`. Nothing is lost, and `transact` tries again.

**Cause.** [An earlier fix](narrower-rights-hide-conflict.md) refuses reads that were made under other rights, as rights shape answers. The commit carries only a hash of the old rights, so the leader can't tell whether the change bears on them.

**Fix.** The client knows both, and which it read under. Each time that it sends a commit, it renews the hash if the present rights show the same of all that it has read. The leader then checks every one of those reads as usual. The agent couldn't do that after a program's move to another.

**Tests.** `test_after_any_other_change_of_rights_it_fails_only_for_a_rival`. An older test demanded a conflict after `--everything`, which was this bug. That case now gains a right, reads by it and loses it, and must still fail.

**Cost.** A client remembers its last 16 sets of rights. A transaction that outlasts those still conflicts, as does a commit that is waiting when its client reaches an agent with other rights. `ClientTest.KnownIssueNoCommitGoesWithAStaleMark...` expects the latter.

**Guessed wrongly.** The fix's tester found two faults in it. A client took a new connection's agent for unlimited until told otherwise, and so spoilt the hash of a commit that waited through a restart. It now renews only once an agent has named its rights or answered a ping (`ANewConnectionLeavesTheMarkOfACommit...`). And wider rights are not always harmless: a query that had ended at their edge, in either direction, could go on when asked again, and the transaction committed with both answers (`test_wider_rights_fail_a_transaction_whose_query...`).

**Undone in 0.10.0,** with those tests, after [a third fault](query-past-own-kill-survives-wider-rights.md). One more try is the better bargain.
