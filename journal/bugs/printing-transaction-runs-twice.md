# Each bare `TSTART` that printed was made twice

**Found by** the tester of [the rule of output](../writes-follow-output.md), which caused it.

**How it showed.** It lost a lock that it had got to a waiter, and overran a `$ZTIMEOUT` that its work fitted in.

**Cause.** It was rewound just to get a turn.

**Fix.** As for [the last bug](bare-tstart-with-output-fails.md), it takes its turn at `TCOMMIT`. Only a conflict rewinds it.

**Tests.** `test_a_transaction_that_prints_is_awaited_only_once`.
