# Agents and tools believed revoked servers

**Found by** the developers, and shown on real processes by the tester of the known bugs.

**How it showed.** Three replaced and revoked servers ran again on fresh folders. An agent with its old file answered that a chart didn't exist, and acknowledged a write that the cluster never got.

**Cause.** Only servers knew of revocations.

**Fix.** A server names the revoked servers to each agent and tool. Their network layer closes those connections, and leaves a mark for each in the folder of certificates, so that the next start refuses them too.
A mark names the cluster, since a restore's new certificates are copied into the same folder and use the ids again. Servers ignore the message: they believe only members.

**What no system can keep.** An agent that has reached no honest server since the revocation holds just what it would hold had there been none, and must then use those servers. Short-lived certificates would only bound the time.

**Test.** `test_an_agent_takes_no_answer_from_revoked_servers`.

**Cost.** The agent's and the archive's services may write to the folder of certificates. A stolen server's key that is not yet revoked could name sound servers to an agent that dials it. The agent's log then names the marks to delete.
