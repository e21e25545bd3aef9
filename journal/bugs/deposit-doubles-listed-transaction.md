# A list named a retry whose first try had survived

**Found by** the second tester of the fixes to lists, with a deposed leader, and the tester of the operator's tools, with a deposit. 0.8.0 has it too.

**How it showed.** A transaction conflicted at the main site, and its retry made order 2. At the promoted site the first try passed, and made order 1. The list named order 2 with no warning, so it would have been given twice.

**Cause.** A refused call left nothing in the kept changes, so the list never asked how it had ended in the new history.

**Fix.** In format 7 it leaves a piece with no changes, which readers of the feed aren't sent. The list names each call that was refused here and succeeded there, and marks that session's later transactions as its possible retry. At first it marked only the next, and a tester of the fix put another write between the tries. Before that format, the heading warns of this wherever the heirs may have had deposits or entries of their own.

**Tests.** `LastCopy.ARefusedBookingWhoseDepositSucceedsAtThePromotedSiteIsNamed` and `.CallsThatTwoLeadersEndedDifferentlyAreListed`. Every story demands that the lists name just the sessions whose refused writes are kept.

**Cost.** A piece with its program's name in `changes/` for each refused write.

**What no list can know.** The retry is truly lost: order 2 is not in the database. Whether order 1 stands for it is the application's to say, since a loop of its own, or a clerk, retries as the library does. So a person must look.
A refused commit is logged without its updates, so one that only checked its reads is named too.
