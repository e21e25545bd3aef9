# A thread that was taken from its wait stopped its client's renewals

**Found by** the tester of the native clients, from the code.

**How it showed.** After `pthread_cancel` of a thread that waited for a lock, or while it stayed in a signal's handler, its client's other sessions got no answers, and expired.

**Cause.** A lone caller runs the client's loop itself, for as long as it waits, and nobody could take the loop from it.

**Fix.** It runs the loop for at most 10 ms, with signals and cancellation held back. Then the client's thread takes over, and the caller sleeps with no mutex.
Only a ticket's wait can be cancelled, since the other calls keep their results on the caller's stack.

**Test.** `test_a_thread_that_is_taken_from_its_wait_harms_no_other_session`, in `tests/process/clients/test_interruptions.py`.

**Cost.** Two system calls for each lone wait, and one more wake-up for an answer that takes over 10 ms.

**Still open.** [A handler that lands while a call is being made](handler-inside-call.md).
