# A block's callbacks ran out of order

**Found by** the tester of the C and C++ clients, by reading.

**How it showed.** That of a submitted write ran before that of an earlier read.

**Cause.** A block answers its writes, and some reads, at once.

**Fix.** Such a callback waits for a turn in the session's queue.

**Test.** `ABlocksCallbacksRunInOrder`, in `tests/unit/client/blocking_test.cpp`.

**Cost.** Reads on either side of such a callback don't share a round trip.
