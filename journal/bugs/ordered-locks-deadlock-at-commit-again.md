# Programs that lock in one order deadlocked at an M commit again

**Found by** a tester.

**How it showed.** A Python program took a name that M had given back, asked for the next, and got `Deadlock`.

**Cause.** [The commit](../commits-take-names-back.md) waited in line for the first name while it held the second. The last to join a ring fails.

**Fix.** A commit that holds any lock asks again and again without joining the line, so it is in no ring.

**Tests.** `test_a_program_that_locks_in_the_same_order_never_deadlocks_with_the_commit`.

**Cost.** Such a commit is not served while others queue for that name, and meets its conflict after 2 s.
