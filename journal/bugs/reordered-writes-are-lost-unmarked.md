# A write that survived in another order had another effect, and no list named it

**Found by** the tester of [the fix for lists](lost-transaction-is-not-listed.md), of which it is a regression.

**How it showed.** Two sessions set a dose as the link broke. The main site's last was 5 mg, which was read back, but the promoted site replayed their deposits in the other order, and had 50 mg. With a deposed leader, a merge ran before its source got a node, so the chart lacked that. No list named either.

**Cause.** A call that succeeded in both histories was taken to have had the same effect in both.

**Fix.** Of the calls that were still unconfirmed in the new history, the list marks `CHECK` each change by a merge, and each to a node that another session had changed since the parting. The order can matter to no other. After 100,000 nodes it marks them all.

**Tests.** `LastCopy.TheLastOfTwoSetsThatTwoLeadersOrderedIsMarked` and `.AMergeThatTwoLeadersOrderedIsMarked`.

**Cost.** A person must look at those nodes, even if the order was the same. They can't simply be listed: both calls took effect, so an increment or an order would be doubled.
