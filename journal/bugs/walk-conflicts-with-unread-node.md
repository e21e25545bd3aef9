# A transaction conflicted with a node that its loop never reached

**Found by** a tester.

**How it showed.** It took a queue's first item, read a counter and stopped. A producer had added to the far end and to the counter.

**Cause.** [The check at each read](../blocks-see-one-instant.md) covered the whole of each open page.

**Partial fix.** If only the unseen rest has changed, the try goes on, and is lost at the loop's next step. **Still open:** that step loses it even if the loop then stops short of the change.

**Tests.** `test_a_loop_does_not_conflict_with_a_node_that_it_never_reached` and `test_a_loop_sees_no_rest_of_a_page_that_is_older_than_its_last_read`. `test_nor_does_a_loop_that_goes_on_and_stops_short_of_it` is expected to fail.

**Cost.** A check through the log, inside a loop, is two entries in one trip.
