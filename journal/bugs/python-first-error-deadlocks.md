# Python could freeze at its first errors, and keep its locks

**Found by** the check of the code against outside docs and sources.

**How it showed.** With `__import__` wrapped, eight threads whose lock calls timed out together froze for good, while their leases were still renewed.

**Cause.** The import ran inside a static's initializer. It gave up the GIL, and a second thread then waited for the initializer while it held the GIL.

**Fix.** That of [the second interpreter](python-second-interpreter.md): there is no static, and no import.

**Test.** `test_a_first_error_imports_nothing_so_two_threads_cannot_deadlock_on_it`. It checks the cause, since the race itself needs dozens of tries.
