# A load changed a global's order, and said nothing

**Found by** a tester of the operator's tools.

**How it showed.** A global whose numbers sort as text gave `10 10A 2` at the site, and `2 10 10A` after an extract and a load.

**Cause.** The parser never looked at a file's order, which was thought to show nothing.

**Fix.** MUPIP puts a canonical number in quotes only for such a global, so that is refused. A global whose ZWR lines are out of order gets a warning and no refusal, since one that spans regions looks the same, and loads rightly. In GO [it is refused](go-note-overwrites-chart.md).

**Tests.** `Parser.AGlobalWhoseNumbersSortAsTextIsRefused`, `test_an_extract_that_would_load_wrongly_is_refused` and `test_a_global_in_another_order_is_named`.

**Cost.** A site that loaded such a global only to kill it, and follow with `--except`, must extract without it, or drop the header.

**What is left.** Triggers leave no sign in an extract, nor does a collation under which today's nodes happen to be in Larch's order. Only `gtm-check` can find those. `test_a_load_says_that_the_sites_triggers_are_left_behind` is an expected failure.
