# A transaction waited for ever for a child that needed a name which it had unlocked

**Found by** the tester of the changes to M's transactions and terminals, which had caused it.

**How it showed.** `ZSYSTEM` of a program that locked the chart never returned.

**Cause.** Such names were [kept until the commit](reader-fails-bare-transaction.md), whatever the program waited for.

**Fix.** They are given back before a fork other than `JOB`, and at a wait that begins 5 s or more after the first.

**Tests.** `test_a_transaction_that_waits_for_a_user_of_its_unlocked_name_gives_it_back`.

**Cost.** None.

[A later fix](unlock-precedes-commit.md) covers a `READ` of another device. One call-out, `HANG` or blocked write still keeps them.
