# A freed session kept its locks for its calls' sake

**Found by** the tester of the C and C++ clients.

**How it showed.** With a notified lock call waiting, it was renewed with no handle left to cancel that. `submit` and any `Ticket` kept it too.

**Cause.** One count of references kept both the session and the queue that gives the results.

**Fix.** There are two. When the program's handles are gone, the session cancels its idle lock calls and queues its close. Calls keep only the queue.
A walk's ticket still keeps the session, since its page may need further calls. Merely cancelling the waits would have left an unread ticket holding the locks.

**Test.** `ASubmittedLockCallDoesNotKeepItsSession` and `ATicketDoesNotKeepItsSessionButGetsItsResult`, in `tests/unit/client/blocking_test.cpp`, and `a_notified_wait_ends_with_its_session` in `c_api_check.c`.

**Cost.** One allocation for each session.
