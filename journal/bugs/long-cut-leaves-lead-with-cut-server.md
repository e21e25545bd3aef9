# After a long cut, a server that was still cut off kept the lead for up to 64 s

**Found by** a tester.

**How it showed.** Two voters reached both other places again, and nothing was served for 40 s.

**Cause.** A missing site lease counted as distance from the quorum, for which the patience grows fourfold each term.

**Fix.** A waiting leader gives way after at most 4 s.

**Test.** `Serving.TheLeadSoonGoesToAVoterThatIsHeardAfterALongCut`.
