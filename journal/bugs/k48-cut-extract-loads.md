# An extract that was cut at a line's end loaded with exit 0

**Found by** the developers, and shown by the tester of the known bugs.

**Cause.** Nothing said how long it was.

**Fix.** The label counts the nodes, and `larch load` fails if fewer follow. The extract counts them in the same view first, without values.

The tester of this fix cut the last line between two parts of its value, so that line now needs its line feed.

**Rejected.** A trailer would differ from MUPIP's extract. A hash of the last key needs no second pass, but fails a file in which a global was renamed.

**Tests.** `Parser.OurOwnExtractMayGainNodesButNotLoseThem` and `test_an_extract_that_is_cut_at_a_lines_end_is_refused`.

**Cost.** The keys are read twice, which [doubles the time](../../CHANGELOG.md#costs) for short values. Extracts of MUPIP and of earlier releases have no count.
