# The agent misses an OMI close that lies behind a long pipeline (open)

**Found by** the tester of the second fixes to the ports.

**How it shows.** In a stall of 0.25 s, a program sends 192 KB of requests and closes. It then reads on another connection, sees nothing, and retries. That doubled 10 of 10 increments.

**Cause.** The kernel can't tell of the hang-up until the bytes before it have been read. The port accepts pipelining, though it agrees to one request at a time.

No fix has been tried, and it has no test yet.
