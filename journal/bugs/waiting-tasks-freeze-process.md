# Many tasks that waited for each other's locks froze the process

**Found by** a tester of the clients.

**How it showed.** With 80,000 tasks at ten charts, a set on another session took 29 to 51 s.

**Cause.** Each turn of the session tested every waiter, under the client's one mutex.

**Fix.** [The line is indexed](../holders.md#the-line) by name, holder and deadline, and a waiter is looked at only when what it is parked at has gone.

**Test.** `ALongLineIsServedInOrder`, in `tests/unit/client/line_test.cpp`, which has 40,000 waiters.
