# Some walks of a whole global left no record

**Found by** the tester of rights and the feed.

**How it showed.** A walk of 100,000 nodes was missing from `history --admin` if it named a start, or ran in a transaction. So were M's `ZWRITE` and the feed.

**Cause.** The record went by the shape of one request: a first page on a view.

**Fix.** `BulkReads` goes by what a leader or steward has read for a session: any page on a view, more than a page of partial pages, or 1 MiB of fills that ran out of budget, in a minute. A reader of the feed gets a line too. A relaying server no longer judges by its own old rights.

**Tests.** `test_walks_of_every_shape_are_recorded_and_a_chart_is_not`, and `test_a_reader_of_the_feed_is_recorded`.

**Cost.** Reports that scan add lines, so the last 10,000 extracts reach less far back.

**What is left.** Reading chart after chart through an index is plain reading, and makes no line.
