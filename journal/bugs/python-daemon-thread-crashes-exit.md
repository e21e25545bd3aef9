# Python crashed at exit beside a daemon thread that read fractions

**Found by** the check of the code against outside docs and sources.

**How it showed.** About half of the programs whose daemon thread walked subscripts such as `3270107.1431` died of SIGSEGV as they ended.

**Cause.** Making the number runs Python code, where an ending interpreter unwinds the thread. Our destructors then freed objects without the GIL. Only the waits were guarded against that.

**Fix.** One guard, `or_sleep_at_exit`, now covers the waits and every call of a hook.

**Test.** `test_python_exits_while_a_daemon_thread_is_making_a_number_of_a_subscript`, in `tests/process/clients/test_exits.py`.

**Cost.** None.

**What failed.** The first test passed on the old code: its thread woke at once, probably while the main thread still held the GIL. It now wakes while that one sleeps.
