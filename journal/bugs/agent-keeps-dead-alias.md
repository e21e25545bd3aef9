# An agent kept to a dead address in its file

**Found by** the tester of the fixes to forcing.

**How it showed.** An agent's file had other addresses for the servers than the cluster has. They worked, and then died. The agent reached no server, though the members' own addresses would have worked. Nothing was lost or stale.

**Cause.** `Servers::stands_in` let an address that once led to a member stand for that member's number for good. And with no server in reach, the agent had no list of members at all.

**Fix.** A number is treated [as a name](agent-misses-moved-name.md): it is dialled too once the file's address has failed for 2 s, and dropped when that works again and the number is not in use. The agent keeps the last list.

**Tests.** `test_an_agent_dials_the_members_addresses_when_those_in_its_file_are_dead` and `AgentsServers.AMembersNumberIsDialledWhileTheFilesAddressesAreAllDead`.
The latter replaces `AnotherAddressForTheSameMemberIsKeptThroughAnOutage`, which asked for the bug.

**Cost.** While a server is down, an agent behind NAT dials its private number in vain, and logs that once. To cut an agent off, a test must cut the members' addresses too, as the rig does.
