# Call-outs took the private nodes of a job of 0.8.0 for absent

**Found by** the tester of rights and upgrades, in the change that removed private nodes.

**How it showed.** A group's `nodata` held for a node that the job had set since the step was added. A walk from above gave only the marker.

**Cause.** Markers were looked for only as each step was added, and only at a walk's root.

**Fix.** The group also tests that those markers are absent, if it has room. A walk fails when it meets one.

**Tests.** `test_a_walk_and_a_group_stop_at_an_old_marker_that_they_meet_late`.

**Cost.** One more condition for each such root in a group.

**Left.** A `MERGE` from above copies a marker. If that lands deeper than M looks, the copy's missing nodes seem absent. The servers do the copying, so finding it would take a walk of every source. `test_a_copy_of_an_old_marker_is_an_error_too` is expected to fail.
