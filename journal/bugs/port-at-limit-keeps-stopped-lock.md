# Connections to a port took the agent's last descriptors

**Found by** the tester of the clients and connectors.

**How it showed.** With 256 files and 450 connections, the agent could no longer read `/proc`, so a stopped program kept its lock.

**Cause.** [The reserve](agent-out-of-descriptors.md) was kept only from the agent's socket.

**Fix.** The ports ask the same question, `net::is_reserved`, of each connection.

**Test.** `test_a_crowd_on_a_port_leaves_the_agent_descriptors_for_itself`.

**Cost.** An agent with a low limit takes a quarter fewer connections.
