# A long walk of children caused conflicts in other globals

**Found by** the tester of the clients' fixes.

**How it showed.** A transaction listed 5,000 drugs and read two fields of a chart. It conflicted with a write between those two.

**Cause.** [The fix of walks](walk-conflicts-on-unread-nodes.md) made a stretch of each child. Beyond 4,096, the nearest gaps count as read, whoever's they are.

**Fix.** If the pieces don't fit, the pages count whole, as in 0.8.0.

**Tests.** `test_a_long_walk_of_children_widens_no_other_read`.

**Cost.** A walk of over 4,096 children conflicts with writes below them.
