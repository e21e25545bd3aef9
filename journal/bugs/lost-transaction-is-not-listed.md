# A promotion lost an acknowledged transaction, and no list named it

**Found by** the second tester of the fixes to lists. It is a regression: 0.8.0 listed these.

**How it showed.** A cut left the leader with the standby, where it logged rival bookings of one slot. The main site elected, and acknowledged the same calls in the other order. After a promotion, its bookings were neither kept nor listed, 7 times in 7.

**Cause.** Since 9112760a, a list leaves out each call whose number the new history has used. But a deposed leader gives its calls an order of its own, so they can end otherwise. So can [a deposit](deposit-hides-lost-transaction.md).

**Fix.** A call has survived if it *succeeded* in the new history. Nobody has heard how such a call ended there, so its reply is still stored, and in format 7 the entry that begins an epoch notes which of those replies are failures. That needs no log, and lasts for 16 epochs.
[The mirror case](deposit-doubles-listed-transaction.md) has its own file.

**Tests.** `LastCopy.CallsThatTwoLeadersEndedDifferentlyAreListed`, `.ACallThatSucceededUnderTwoLeadersIsNotListed` and `.RivalBookingsAreListedExactlyWhereverTheLinkBreaks`. Every story now fails at a `CHECK` line that it doesn't name, and a known issue names each write that it excuses.

**Cost.** A few more bytes for each session, for each epoch.

**What stays.** Before an upgrade is confirmed there is no such note, so calls that may have ended otherwise are only marked `CHECK`: `LastCopy.CallsThatTwoLeadersEndedDifferentlyAreListedBeforeAnUpgradeIsConfirmed`.
A failure is forgotten if a later call in the deposed leader's log confirms it. For that an agent must get the new leader's answer, lose all of that side, and go back before the old leader steps down, which in a clean cut is at most 150 ms after the election. That was reasoned, and not run.

**What failed.** The first fix marked every call in both histories for a person to check. We then expected to compare each call's changes. But two increments in the other order have other sums, and entering them again would double both. We also took either order for a right one, which [a tester disproved](reordered-writes-are-lost-unmarked.md).
