# `force-verified` named too late an entry as the start of the loss

**Found by** the second tester of the operator's tools.

**How it showed.** The tool said that writes after entry 79 were lost, and an order of entry 66 was gone too.

**Cause.** It named the end of the chosen log. A deposed leader's log ends in entries that never committed, and the lost history has other writes at those numbers.

**Fix.** It names that server's applied entry, which is surely committed. After a reboot that can be well before the loss, so the account errs towards too much.

**Test.** `LastResort.TheLossMayBeginBeforeTheEndOfADeposedLeadersLog`.

**Cost.** None.
