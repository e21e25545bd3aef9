# The agent missed an OMI close that lay behind a long pipeline

**Found by** the tester of the second fixes to the ports.

**How it showed.** In a stall of 0.25 s, a program sent 192 KB of requests and closed. It then read on another connection, saw nothing, and retried. That doubled 10 of 10 increments.

**Cause.** The agent's socket was full, so the close waited in the program's own, where [`poll`](omi-spare-connection-passes-stray.md) can't see it.

**Fix.** Both ends are on one machine, so the agent asks the kernel for the state of the program's socket, as it does for its user. It asks if bytes are unread, or if the program has ever sent ahead of a reply.
Unread bytes alone would miss the moment in which the agent has emptied its socket and the rest has yet to come. To refuse pipelining would have broken a documented use.

**Tests.** The two with `behind_a_long_pipeline` in `test_omi_stray_updates.py`.

**Cost.** A few more system calls each time that a writer sends ahead. At first every other request paid them too, which [stalled the port](omi-pipeliners-stall-agent.md).
