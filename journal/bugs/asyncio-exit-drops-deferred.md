# `sys.exit()` in an asyncio scope skipped the barrier

**Found by** the tester of the native clients.

**How it showed.** With the agent away, the program exited 0 and its write was lost.

**Cause.** The scope caught only `Exception`.

**Fix.** It waits after anything but a cancellation, Ctrl-C or the closing of its coroutine.

**Test.** `test_an_exit_in_an_asyncio_scope_waits_for_the_barrier`, in `tests/process/clients/test_order.py`.

**Cost.** None.
