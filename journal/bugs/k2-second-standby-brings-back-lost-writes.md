# A standby that missed a promotion brought back lost writes

**Found by** the tester of sites.

**How it showed.** With every server that knew of the first promotion off, a second needed only the usual `yes`.

**Cause.** Silence was taken for no news.

**Fix.** `promote` refuses while any of `doubtful_sites` is silent, unless the operator names it with `--not-promoted`.
`--yes` does not give that word. This covers the old main site of a 3 + 2 too.

**Tests.** `MissedPromotion.IsNotRuledOutBySilence`, and `test_no_promotion_brings_back*`, which was an expected
failure.

**Cost.** That option, when two sites are lost at once.

**The tester's script can no longer set its scene.** Its first promotion passes over a standby that answers with a newer
log, which [is now refused](promote-drops-arbiters-log.md). A copy that switches that standby off first shows the bug in
0.8.0, and passes now.
