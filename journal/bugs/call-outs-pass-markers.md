# Call-outs took the private nodes of a job of 0.8.0 for absent

**Found by** the tester of rights and upgrades, in the change that removed private nodes.

**How it showed.** A group's `nodata` held for a node that the job had set since the step was added. A walk from above gave only the marker.

**Cause.** Markers were looked for only as each step was added, and only at a walk's root.

**Fix.** The group also tests that those markers are absent, if it has room. A walk fails when it meets one.

**Tests.** `test_a_walk_and_a_group_stop_at_an_old_marker_that_they_meet_late`.

**Cost.** One more condition for each such root in a group.

[A later fix](other-clients-take-markers-for-absence.md) finds the markers that a `MERGE` has copied.
