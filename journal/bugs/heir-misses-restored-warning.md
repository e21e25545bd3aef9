# An heir was granted early, without a restored warning

**Found by** the tester of the fixes to the clients.

**How it showed.** A task's grant crossed its cancel, with another lock call behind it. A program that was already waiting wasn't told that the last holder had died.

**Cause.** [`RestoreWarning`](cancel-loses-warning.md) brought no new `Succession`, so the leader still took the waiter for an heir. An early grant never warns.

**Fix.** It touches its session, as every other change to a session's locks does. The new `Succession` has no heir for a name that warns.

**Test.** `Heirs.ARestoredWarningWithdrawsThem`.

**Cost.** None.
