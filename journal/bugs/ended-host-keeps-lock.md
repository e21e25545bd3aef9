# A host whose last thread had ended kept its locks

**Found by** the tester of the clients and connectors.

**How it showed.** A C program called in to M, locked a chart, and ended by `pthread_exit`. The process stayed, with the lock.

**Cause.** The client's thread lived on, and renewed the lease.

**Fix.** Once the thread that loaded the engine has ended, a watcher exits the process when only Larch's threads are left. A C or C++ program that ends so is no longer renewed.

**Tests.** `test_a_program_that_calls_in_to_m_is_served_too[last_thread]`, and `test_a_program_whose_last_thread_has_ended_loses_its_locks`.

**Cost.** None.

**Left.** A C or C++ program must still close its client to exit. One that had used callbacks [was mended later](ended-program-with-callbacks-keeps-lock.md).
