# An agent keeps to a dead address in its file (open)

**Found by** the tester of the fixes to forcing.

**How it shows.** An agent's file has other addresses for the servers than the cluster has. They work, and then die. The agent reaches no server, though the members' own addresses would work. Nothing is lost or stale.

**Cause.** `Servers::stands_in` lets an address that once led to a member stand for that member's number for good. And with no server in reach, the agent has no list of members at all.

**Not fixed.** No fix was tried. It would be to treat a number [as a name](bug-agent-misses-moved-name.md), and to keep the last list. But an agent would then leave the route that its file gives at any cut of a few seconds.
Behind NAT it would dial private numbers, and tests that cut an agent's own route would no longer cut it off.

**Test.** `test_an_agent_dials_the_members_addresses_when_those_in_its_file_are_dead`, an expected failure.
