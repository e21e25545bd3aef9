# A cancelled thread aborted the process when it let go of its client

**Found by** the tester of the fixes to the clients.

**How it showed.** A thread with its own `Client` was cancelled in a blocking call. When it returned, the process ended with SIGABRT.

**Cause.** [A blocking call holds a cancel back](cancelled-thread-stops-renewals.md), so it was still pending when the client's destructor closed its socket. Unwinding from a destructor calls `std::terminate`.

**Fix.** Cancels are held back for the whole of making and destroying a client or a session.

**Test.** `test_a_thread_with_a_cancel_pending_can_let_go_of_its_client`.

**Cost.** None.
