# A `WRITE` to a pipe deadlocked with a child that needed an unlocked name

**Found by** the tester of the fixes to M, which had caused it.

**How it showed.** Both were still waiting after 30 s, with the chart locked.

**Cause.** A fork no longer gave the name back, and nor does a blocked write.

**Fix.** [That change](unlock-precedes-commit.md) is undone: a fork gives the name back at once.

**Tests.** `test_a_child_gets_a_name_that_its_parent_has_unlocked_as_on_a_file` shows the fork. None has the blocked write.

**Cost.** None more.

**Left.** One long `HANG`, or a blocked write to a socket or an older pipe, keeps the name.
