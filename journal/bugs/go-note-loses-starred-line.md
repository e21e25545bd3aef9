# A GO value lost a last line that looked like an end marker

**Found by** the tester of the later fixes.

**How it showed.** With `--no-header`, a note of the lines `report` and `*** END ***` loaded as `report`, with exit 0,
though more nodes of its global followed.

**Cause.** In an unknown exporter's file, `check_go_value_is_whole` accepted a usual end marker wherever it stood.

**Fix.** Markers may end the file, or two may stand between different globals. Any other starred line is refused, in
words that name it. A file of `^%GO`'s from which an editor has cut one of the last two empty lines loads again.

**Tests.** `AStarredLineWhereNoGlobalEndsIsNotDropped` and
`test_a_starred_line_within_a_global_is_not_dropped_in_silence`. `EndMarkersArePassedOver` and
`PiecesAreRightAmongBlankLongAndOddLines` had markers within a global, and now have them between globals.

**Cost.** None. At the end of a global, nothing can tell. One last blank line from MUPIP or an unknown exporter is still
refused, since those are the very bytes of a value that ends in a line feed. The message says to remove it.
