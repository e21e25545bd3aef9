# A write escaped a lock call that was given up

**Found by** the tester of the clients and connectors.

**How it showed.** A read and a lock call timed out together. The read's callback made a write, which applied under another session's lock.

**Cause.** Giving up counted every lock's failure as heard before it ran any callback.

**Fix.** Each counts as heard just before its own callback, as for any other failure.

**Test.** `AtAGiveUpALockAbortsWhatIsMadeBeforeItsCallback`, in `tests/unit/client/callbacks_test.cpp`.

**Cost.** None.
