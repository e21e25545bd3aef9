# `member replace` took a mistyped old id

**Found by** a tester, as a lead, and reproduced by the fixer of consensus.

**How it showed.** `larch member replace 33 4` added server 4, left server 3 a voter, and exited 0.

**Cause.** Removing an id that is no member succeeds, so that the command can be repeated.

**Fix.** It refuses before any change, unless the new server votes already. Then it can't tell a slip from a repeat.

**Test.** `test_a_replacement_of_no_member_is_refused_but_a_repeat_is_not`.

**Cost.** Whoever has removed the old server by hand must use `member add`.
