# A link that breaks during a swap of roles stops both sites (open)

**Found by** the tester of sites.

**How it showed.** Neither site had a leader until the link was back. Nothing was lost.

**Cause.** For about one round trip, a quorum needs both sites.

**Fix.** None: [two sites alone can't avoid it](../promotion.md#a-move-whose-link-breaks). `larch status` used to advise
switching the old site off, which can lose its last writes. It now names the lossless way first, which `promote`
used to refuse since enough voters answered it.

**Tests.** `Promotion.IsNotNeededWhenTheLinkBreaksDuringASwapOfRoles`, as a known issue, and
`RandomPromotion.LosesNoWriteOfABrokenMoveIfItReachesBothSites`.

**Cost.** None.
