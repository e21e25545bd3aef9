# An agent learnt the members only from a server that named a leader

**Found by** the tester of power cuts and changes of members.

**How it showed.** All three founders had been replaced, and one still ran. An agent with the old file never attached, though that server told it the members.

**Cause.** `Servers::follow_membership` read only directories with a leader.

**Fix.** While no server names a leader, the agent dials every member that any server lists, and drops none.

**Test.** `AgentsServers.MembersAreLearntFromAServerThatKnowsNoLeader`. It costs nothing.
