# A program that had lost the right to lock took locks under one that it held

**Found by** a tester of the clients.

**How it showed.** An OMI program was granted `^PAT(8,"orders")` after its agent could only read.

**Cause.** The queue granted covered locks without the test of rights that the quick path makes.

**Fix.** Both test them.

**Test.** `ACoveredLockNeedsTheRightToo`, in `tests/unit/client/line_test.cpp`.
