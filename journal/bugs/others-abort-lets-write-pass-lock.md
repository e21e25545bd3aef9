# Another thread's aborted read let a write pass its failed lock

**Found by** a tester of the clients.

**How it showed.** A C thread freed its lock call unread. The lock failed, another thread read `aborted`, and the first one's write then applied.

**Cause.** A failure that nobody could read ended once any thread had been told of a later one.

**Fix.** It is then only put by, and comes back at its own holder's next call.

**Test.** `AFailureThatOnlyAnotherHolderHasHeardOfStillStopsItsOwn`, in `tests/unit/client/line_test.cpp`.
