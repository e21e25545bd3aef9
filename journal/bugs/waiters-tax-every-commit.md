# Users who waited for locks slowed every commit

**Found by** the tester of crowds.

**How it showed.** While 2,400 users waited for 40 charts, an unrelated program's writes fell from 695 a second to 66.

**Cause.** They waited as claims, and the leader looked at each of those again after every applied batch.

**Fix.** They wait in the table, for [berths](../berths.md), where only an unlock of their name wakes them.

**Test.** `test_a_crowd_is_listed_and_goes_before_a_later_call` shows that they are all in the table.
