# `Ticket::take(Duration::max())` didn't wait

**Found by** the tester of the C and C++ clients.

**How it showed.** It gave nothing at once, and the call went on.

**Cause.** The deadline overflowed.

**Fix.** A patience of over a century has no deadline, and a negative one counts as none left.

**Test.** `TheLongestPatienceWaits`, in `tests/unit/client/blocking_test.cpp`.

**Cost.** None.
