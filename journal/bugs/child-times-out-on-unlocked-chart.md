# A child's `LOCK` timed out on a name that its parent had unlocked

**Found by** the tester of the fixes to M, which had caused it.

**How it showed.** A `LOCK` of 3 s failed, where a file grants it.

**Cause.** The parent's transaction kept the name through 5 s of the child.

**Fix.** [That change](unlock-precedes-commit.md) is undone: a fork gives the name back at once.

**Tests.** `test_a_child_gets_a_name_that_its_parent_has_unlocked_as_on_a_file`.

**Cost.** The unlock precedes the commit again.
