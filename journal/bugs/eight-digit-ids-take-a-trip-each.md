# Pipelined reads below ids of eight digits took a trip each

**Found by** the tester of the fixes to the core. [The look for markers](other-clients-take-markers-for-absence.md) had caused it.

**How it showed.** 200 gets of absent nodes took 2 s, against 0.02 s. A query at 31 subscripts failed as `limit`.

**Cause.** Clients looked for a marker in every global, one read at a time, and even where none could fit.

**Fix.** Clients other than M look only in `^TMP` and `^UTILITY`. Nobody looks below the deepest subscript.

**Tests.** `test_no_marker_is_sought_below_the_deepest_subscript`. None counts the trips. The tester's case took 0.03 s.

**Cost.** Those clients miss markers in other globals. In those two, such reads still take their trips.
