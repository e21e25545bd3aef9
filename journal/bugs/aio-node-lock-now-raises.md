# `if not await node.lock(timeout)` began to raise

**Found by** the tester of the clients' fixes.

**How it showed.** A program that was right in 0.8.0 got `LockTimeout`.

**Cause.** [The first fix](aio-lock-timeout-passes.md) made it raise, as the blocking call does.

**Fix.** It gives the same false, guarded result as a session's lock call.

**Tests.** `test_no_write_passes_a_lock_that_timed_out_unseen`.

**Cost.** None.
