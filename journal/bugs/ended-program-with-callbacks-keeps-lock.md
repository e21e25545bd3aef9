# A program that had used callbacks kept its locks after its last thread

**Found by** the fixer of [programs without callbacks](ended-host-keeps-lock.md).

**How it showed.** A C program locked a name, had one call notified, and ended by `pthread_exit`. Its lease was renewed for ever.

**Cause.** The thread for callbacks counted as the program's, since a program may live on in those.

**Fix.** It counts only while it runs a callback, or a call is yet to be called back. Otherwise nothing can ever unlock. It is known by its id, because a thread that a callback starts inherits its name.

**Tests.** `test_a_program_whose_last_thread_has_ended_loses_its_locks[EndedAfterCallback]`, and for the other side `test_one_that_lives_on_in_callbacks_or_threads_keeps_them_whatever_its_name`.

**Cost.** None while the main thread lives. A program that has only `on_state` left counts as ended.
