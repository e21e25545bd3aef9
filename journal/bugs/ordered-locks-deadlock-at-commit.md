# A bare `TSTART`'s commit deadlocks with a program that locks in the same order

**Found by** the tester of the fixes to M.

**How it showed.** A transaction gave back one name, and took a second. Another program took the first, and waited for the second. After 10 s, `TCOMMIT` raised `DEADLOCK`. On a file both end at once. 0.8.0 raised `TRESTNOT` after 2 s.

**Cause.** The commit [takes the first name again](unlock-precedes-commit.md), against the program's order.

**Fix.** None was tried: it is open. To commit without the name could lose an update.

**Tests.** `test_a_commit_that_takes_a_name_again_closes_no_cycle` is an expected failure.

**Cost.** None.

**The same cause in a crowd.** Transactions that each wait in vain for one name [hardly commit](k17-transactions-crowd-out.md) until it is free.
