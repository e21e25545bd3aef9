# A bare `TSTART`'s commit deadlocks with a program that locks in the same order

**Found by** the tester of the fixes to M.

**How it showed.** A transaction gave back one name, and took a second. Another program took the first, and waited for the second. After 10 s, `TCOMMIT` raised `DEADLOCK`. On a file both end at once. 0.8.0 raised `TRESTNOT` after 2 s.

**Cause.** The commit [takes the first name again](unlock-precedes-commit.md), against the program's order.

**Fix.** [A commit takes no lock](../commits-take-no-lock.md).

**Tests.** `test_a_commit_takes_no_name_that_was_given_back`.

**Cost.** As on a file, whoever has the name meanwhile can overwrite the commit.
