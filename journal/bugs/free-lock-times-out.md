# `LOCK:1` failed on a name that was free for that whole second

**Found by** the tester of long waits.

**How it showed.** A clerk's run waited 1.3 s for another's turn at a total. A nurse took the chart after 1.1 s, and the clerk got `$TEST=0` at once.

**Cause.** The timeout counted from the first try, which had only assumed the lock.

**Fix.** It begins when the `LOCK` asks the cluster. The same mistake was in a run that had only read before the `LOCK`: its commit used up the timeout.

**Tests.** `LockWaits.ATimeoutBeginsOnlyOnceTheNameIsFoundBusy` and `NorWhileItsOwnEarlierWritesWait`. The simulator checks every timeout of a program for this.
