# A live program lost its lease because of its name

**Found by** the tester of the clients and connectors. No release had this bug.

**How it showed.** The main thread of `my-larch-client` ended by `pthread_exit`. Its workers lost their locks.

**Cause.** [The library's own threads](ended-host-keeps-lock.md) were known by the name `larch-client`, and a program's threads inherit the name of its file.

**Fix.** They are called `larch/client`, as no file can be.

**Tests.** `test_one_that_lives_on_in_callbacks_or_threads_keeps_them_whatever_its_name`.

**Cost.** None.
