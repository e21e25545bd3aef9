# In an awaited transaction, a scan of cached nodes took a trip for each

**Found by** the tester of the clients and connectors. [Checking each read](rollback-acts-on-torn-reads.md) had caused it.

**How it showed.** A `$QUERY` loop over 100,000 nodes took over 20 s, against 0.4 s on 0.8.0.

**Cause.** A check of one new read said nothing of the rest of its cached range.

**Fix.** The first read from a range has the whole range checked. If that is unchanged since the try's instant, its other answers need no check.

**Tests.** `test_a_scan_in_an_awaited_transaction_checks_whole_ranges`.

**Cost.** One more trip for a range that has changed.
