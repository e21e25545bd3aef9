# A restore to a time lacks writes if the clocks were up to 3 s ahead

**Found by** the tester of the fixes to restores.

**How it showed.** Most clocks jumped 2 s ahead, or came up so after an outage, and were later set back. `--at` a time between gave only a warning, and lacked the last 2 s of acknowledged writes.

**Cause.** The doubt reaches back only for a setback of over 3 s. Any failover leaves a silence that would pass for a smaller jump, so every small correction would put the whole archive in doubt.

**Not tried,** for lack of time. A small jump within a term could be matched, as `end_of_correction` does. That leaves the one in an outage.

**Test.** `Moments.KnownIssueNorDoesASmallJumpGoUnnoticed`.

**Closed in 0.10.0,** by [one rule for clocks](../clock-steps.md).
