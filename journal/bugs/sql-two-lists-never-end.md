# Two `IN` lists on a table of ten rows ran for many minutes

**Found by** a tester of SQL.

**How it showed.** Two lists of 10,000 sent 100 million reads.

**Cause.** A cursor was opened for each pair.

**Fix.** Lists are multiplied out only up to 1,024 combinations. Beyond that, a cursor skips along the later list.

**Tests.** `test_two_long_lists_are_not_multiplied_out`.

**Cost.** Such a query needs the right to read above the later list.
