# A copy that was set aside was never listed against a second promotion

**Found by** the tester of the sites' fixes.

**How it showed.** 20 writes were in no list, though three disks held them.

**Cause.** Only the new, empty log was compared with the second history.

**Fix.** A server that hears of a later promotion before it has caught up takes its old copy back, and parts again.

**Tests.** `test_a_copy_that_was_set_aside_is_listed_against_a_second_promotion`.

**Cost.** That list repeats the first one's writes as requests, and says `INCOMPLETE`.
