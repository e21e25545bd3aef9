# A `KILL` through another container's directory killed production's global

**Found by** the tester of the M library. Test and production ran in two containers, each with its own cluster's socket at the same path.

**Cause.** [The agent's mark](other-directory-same-cluster.md) was a hash of that path alone. The port's mark had the same fault, between network namespaces or machines.

**Fix.** A path's mark also covers the device, inode and time of birth of the socket's folder. A port's covers the host name and the network namespace's cookie.
The socket's own inode would change at each restart of the agent. The cluster's id is unknown while the agent is away.

**Test.** `test_the_same_way_to_an_agent_counts_only_from_the_same_place`.

**Cost.** Once the socket's folder is made anew, as at a reboot, other folders' programs are [refused a directory](same-agent-other-way-refused.md) until `gtm-env` has run on it, and that run replaces the file.
Before Linux 5.14 there is no cookie, so two namespaces with one host name and port count as one.
