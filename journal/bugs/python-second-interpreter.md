# A second Python interpreter got the first one's exceptions

**Found by** the check of the code against outside docs and sources.

**How it showed.** In a process's second interpreter, a lock that timed out raised a `LockTimeout` that `except larch.Error` missed.

**Cause.** The native module kept `larch._hooks` in a C++ static, which is one for the whole process.

**Fix.** It looks the module up in the running interpreter at each use. The package has always imported it by then.

**Test.** `test_each_interpreter_gets_its_own_exceptions`, in `tests/process/clients/test_interpreters.py`.

**Cost.** One look-up in a dictionary for each error, and for each subscript with a fraction.
