# A link that breaks during a swap of roles stops both sites

**Found by** the tester of sites.

**How it showed.** Neither site had a leader until the link was back. Nothing was lost.

**Cause.** For about one round trip, a quorum needs both sites.

**Fix.** [Two sites alone can't avoid it](../promotion.md#a-move-whose-link-breaks), so the servers now
[finish the swap through the tiebreaker](../tiebreaker.md#a-swap-whose-link-breaks).

**Tests.** `Promotion.IsNotNeededWhenTheLinkBreaksDuringASwapOfRoles`, and
`RandomPromotion.IsNotNeededWhereverTheLinkBreaksInAMove`.

**Cost.** None.
