# A list named deposits that the promotion had replayed

**Found by** a tester, from the known issues.

**How it showed.** After a power cut, the majority of 3 + 2 voters was promoted. A keeper at the other site listed 16 writes, all of which
had survived.

**Cause.** It could not know which deposits the epoch's first entry had replayed.

**Fix.** The membership names those calls until every server has joined, and a list leaves them out. It still lists one that
follows a lost call of its session, since the replay skipped that.

**Test.** `Takeover.NoReplayedCallIsListedAfterAPowerCut`.
