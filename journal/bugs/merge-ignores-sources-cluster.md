# `node.merge(source)` copied from the wrong cluster

**Found by** the tester of the native clients.

**How it showed.** `live["RECOVERED", 7].merge(restored["PAT", 7])` succeeded, and copied the live cluster's `^PAT(7)`.

**Cause.** Only the source's reference was used, and not its session.

**Fix.** The two sessions must have an agent's socket in common. If not, the call raises `Invalid`.

**Test.** `test_a_merge_refuses_a_source_from_another_agent`.

**Cost.** A client is not told which cluster its agent serves, so a source on another agent of the same cluster is refused too. `db.merge` with the two references does that.
