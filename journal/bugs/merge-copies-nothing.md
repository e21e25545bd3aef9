# A `MERGE` copied nothing from a source that was never empty

**Found by** the tester of the clients. Another session replaced the source, by a lone value and a lone child in turn. One `MERGE` in seven copied nothing, and as many raised `GVUNDEF`.

**Cause.** The library sends [its one merge](k19-merge-is-single-sets.md) at the engine's first set. Before that the engine reads `$DATA` and then a node, and those were two instants.

**Fix.** The library reads the source's first node once, and answers both from it.

**Test.** `test_a_merge_copies_something_of_a_source_that_is_never_empty`.

**Wrong guess.** The test first wanted one instant of a copy into a variable too. That is a read for each node, as the manual says and as on a local file.

**Cost.** None: it is one read fewer.
