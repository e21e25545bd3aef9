# A line of a GO value overwrote another node

**Found by** a tester of the operator's tools.

**How it showed.** A note's second line was `^ALG(9)`. After `mupip extract -format=go` and `larch load`, the allergy had the note's third line, and the note only its first. The load exited 0.

**Cause.** Nothing ends a GO value but the next reference, and any reference would do.

**Fix.** MUPIP and `^%GO` write each global once, and in order. In their files a value is refused if the next reference goes back, or begins a global again. It is also refused if one of the next eight references is of its global, and shows the next to be an intruder. Without that look ahead, a false reference that sorts later would be caught only after the cut value had been stored. Globals may come in any order, as `-select` allows. So `load --to` keeps the set of those that have begun, and reads a piece again if it meets one twice.

**Tests.** `Parser.NorIsOneThatAReferenceOutOfOrderFollows`, `BulkLoad.AGlobalThatEndedInAnEarlierPieceCannotComeAgain`, and `test_an_extract_that_would_load_wrongly_is_refused`.

**Cost.** With the checks of collation, `load --to` takes about 15% more processor time for a GO file from MUPIP (4.7 s against 4.0 for three million nodes). A GO file with a global that spans regions, or that was reordered by hand, looks the same, and is refused. It loads without its header. Letting a long run of low references pass as another region was weighed, but a pasted listing is such a run, and a refusal loses nothing. A `load --to` that an earlier release began starts again.

**What is left.** A false reference that could stand where it does makes the very file that real nodes would, so no reader can tell. `test_a_line_of_a_go_value_that_sorts_between_its_neighbours_is_no_node` is an expected failure. One in a global's last value, of a global that has yet to come, is refused only when that global does. Other exporters' order is unknown.
