# An earlier unlock freed a later lock

**Found by** the tester of the native clients.

**How it showed.** In a deferred scope that held `^PAT(7)`, a spare unlock of a child, a lock of that child and the unlock of `^PAT(7)` left
two sessions holding the child.

**Cause.** All three joined one batch, and the cluster takes a batch's locks before it makes its unlocks.

**Fix.** A call that hands covered locks to the cluster joins no batch that has an unlock (`may_append`). M's `LOCK` can't reach this with
`--defer-writes`, since the library inside GT.M sends no unlock of a name that isn't held: 50 turns of the sequence on the old code left
every lock held.

**Test.** `AnEarlierUnlockFreesNoLaterLock`, in `tests/unit/client/queue_test.cpp`, and `QueueModel`, in
`tests/unit/client/queue_model_test.cpp`.

**Cost.** One more request in that case, sent along with the first.

**What didn't work.** The model missed this bug at first: its programs held so many locks that one always hid the loss. It now has rounds
that only nest a few locks.
