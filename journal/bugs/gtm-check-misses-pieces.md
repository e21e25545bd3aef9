# `gtm-check` missed code in `XECUTE $PIECE(...)`

**Found by** a tester, as a lead. It passed `xecute $piece("trollback^write 1","^",n)`.

**Cause.** It took no string in a function for code, but for those in `$SELECT` and `$GET`.

**Fix.** It splits a string that `$PIECE` or `$ZPIECE` is given, and reads each piece. It still can't see code in a comment that `$TEXT` fetches, and the guide now says so.

**Test.** `GtmCheck.CodeIsFoundInEachPieceOfAStringThatIsExecuted`.
