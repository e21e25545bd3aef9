# Half of a 2 + 2 was promoted past the other half's promotion

**Found by** the tester of the sites' fixes.

**How it showed.** A plain `yes` lost every write since.

**Cause.** My first fix doubted only sites that the rest could go on without.

**Fix.** `sites_in_doubt` adds any site of voters, unless the best heir has run since it last followed a leader.

**Tests.** `LastCopy.HalfOfTheVoters*`.

**Cost.** `--not-promoted`, after such a restart.

**Left.** A silent site with most of the votes needs no word, as a standby's main site needs none.
