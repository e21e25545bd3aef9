# An integer of 19 digits silently became a string

**Found by** the tester of the clients and connectors.

**How it showed.** A log keyed by `time.time_ns()` came back out of order, as a mix of `int` and `str`.

**Cause.** Python's numbers were turned into text, with no test that the tree takes that for a number.

**Fix.** Such an `int`, `Decimal` or `float` raises `LimitExceeded` as a subscript. C++'s `Key` throws `limit` for such an integer.

**Tests.** `test_a_number_that_would_sort_as_a_string_is_no_subscript`, and `Key.AnIntegerThatWouldSortAsAStringIsRefused`.

**Cost.** A program that uses such ids must give them as text, which names the same nodes.
