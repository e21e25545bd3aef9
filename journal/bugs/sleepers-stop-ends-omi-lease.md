# A running OMI program lost its lock when an unrelated process of its user was stopped

**Found by** the tester of the fixes to the clients.

**How it showed.** The program had client id 1, and was waiting for input. The stopped process was a sleeper with two threads, a sleeper stopped 0.4 s before a request, or one that woke every 200 ms. No release had this bug.

**Cause.** [The new rule](stopped-omi-program-keeps-lock.md) left too many ties. It could show no rest of a process with threads, and any process that ran near the last request was a suspect.

**Fix.** Rests go by the processor time of all threads. A tie goes to the process whose count of open files, or whose ancestor's, rose as the connection was made. That isn't used near a close by the same user, since a reconnection changes no count.

**Tests.** `Suspects.ATieGoesToTheOneThatOpenedAFileAsTheConnectionWasMade`.

**Cost.** Three more system calls for each process in each scan.

**Left.** That tie can go wrongly, for a program that names no process and was passed its socket, or closed another file as it connected. It then keeps its locks while stopped, if a running neighbour opened a file in that second and was at work at its last request.

**Since 0.10.0** the agent watches no process, and [a session lasts as long as its connection](../omi-connections.md).
