# A walk in a block went on after a failure

**Found by** the tester of the clients and connectors, from the code.

**How it showed.** After a page had failed, the next call asked for it again, though `walk.h` calls a failure final. The block's commit failed all the same.

**Cause.** Only a walk on a view kept its failure.

**Fix.** One in a block keeps it too.

**Test.** `AFailureInABlockIsFinal`, in `tests/unit/client/walk_test.cpp`.

**Cost.** None.
