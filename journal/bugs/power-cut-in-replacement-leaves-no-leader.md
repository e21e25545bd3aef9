# A power cut during or after a replacement left no leader

**Found by** a tester.

**How it showed.** Of three, one was dead and suspended. With its successor still copying, or just seated, both voters returned from a power
cut, and elected nobody.

**Cause.** The newcomer's empty disk was held against the election. With three votes again, the suspended server was needed.

**Fix.** Under the steady mark the electors are just the voters, and three votes beside a suspended server get that mark too.
Without the mark a newcomer still counts, since it [may have voted](after-a-promotion.md).

**Test.** `Mending.APowerCutInAReplacementNeedsOnlyTheVoters`.
