# A last `QUIT` with a lock held hung, and lost deferred writes

**Found by** the tester of the second fixes to M. It took a lock, 300 deferred sets and a `QUIT`.

**Cause.** A last `QUIT` returns from `main`, which the library's hook on `exit` doesn't see. libc then destroyed the `thread_local` string in `codec::size_of`, and GT.M's exit handler freed its locks, which wrote to that string.
The crash came with the client's mutex held, and GT.M's report of it waited for the same mutex.

**Fix.** `size_of` only counts, and has no buffer. The library sees a last `QUIT` through a `thread_local`'s destructor, and treats it as a `HALT`.

**The same mistake elsewhere.** The symbols of both shared libraries showed two more: the text of `larch_open_error`, which now holds at most 511 bytes, and a table in `wire/flow/lanes.cpp`. Neither has a destructor now. Asio's and fmt's statics remain, and own no memory.

**Test.** `test_a_last_quit_saves_deferred_writes_and_frees_locks`, `test_an_exit_handler_may_open_a_client_and_write`.
