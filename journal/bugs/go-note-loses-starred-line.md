# A GO value loses a last line that looks like an end marker (open)

**Found by** the tester of the later fixes.

**How it showed.** With `--no-header`, a note of the lines `report` and `*** END ***` loaded as `report`, with exit 0,
though more nodes of its global followed.

**Cause.** In an unknown exporter's file, `check_go_value_is_whole` accepts a usual end marker wherever it stands.

**Fix.** None has been tried yet. A marker that the same global's nodes follow should be refused. A test of the parser
expects just such a file to load, and must change with it. At the end of a global, nothing can tell.

**Tests.** `test_a_starred_line_within_a_global_is_not_dropped_in_silence`, an expected failure.

**Cost.** None.
