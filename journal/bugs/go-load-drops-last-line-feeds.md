# Loading a GO file cut line feeds off the ends of values

**Found by** the tester of the manual's cautions.

**How it showed.** Three of four values lost their last byte, and `compare` agreed with the load.

**Cause.** The look for the next reference passed over blank lines, which were the rest of the value.

**Fix.** A value that a blank line follows is refused. MUPIP ends a file with none and `^%GO` with two, so the last
value is judged by the header. In their files, a line like `***` is no end marker either.

**Tests.** `NorIsOneThatBlankLinesFollow`. `PiecesAreRightAmongBlankLongAndOddLines` had blank lines right after GO
values, and now has them after end markers.

**Cost.** A GO file with stray blank lines must be mended first. From an unknown exporter, two empty lines at the end
still count as no part of a value.
