# A scoped lock outlived its scope

**Found by** the tester of the native clients.

**How it showed.** Another thread's lock call timed out, and a `ScopedLock` stayed held for good with no error.

**Cause.** A failed lock aborted every unlock behind it.

**Fix.** An unlock loses only the names of the lock calls that failed ahead of it, each once, and the rest is carried out. Names can't tell
whose unlock it is when a failed call asked for a name that is held, so scopes use `give_back`, which loses none.

**Test.** `AFailedLockTakesAlongItsOwnUnlockAndNoOther` and the one after it, in `tests/unit/client/queue_test.cpp`, and `QueueModel`, in
`tests/unit/client/queue_model_test.cpp`. The simulator's programs no longer repeat an aborted unlock.

**Cost.** An unlock behind a failed lock can now succeed, so its status doesn't show that the writes before it applied.

**What didn't work.** Carrying out every unlock was dropped: a pipelined lock and unlock of a name that is already held would free the
earlier hold.
