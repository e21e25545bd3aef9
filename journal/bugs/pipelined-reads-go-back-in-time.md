# Pipelined reads went back in time below a date

**Found by** the tester of the fixes to M, which had caused it.

**How it showed.** A session saw the second of two writes, and then missed the first, in a fifth of the rounds.

**Cause.** [The look for a marker](other-clients-take-markers-for-absence.md) makes its read again, and those behind it kept older answers.

**Fix.** If its answer has changed, they are made again too.

**Tests.** `test_the_look_for_a_marker_keeps_pipelined_reads_in_order`.

**Cost.** A round trip in that case.
