# An id's new address was never dialled

**Found by** the tester of power cuts and changes of members.

**How it showed.** Two ids were added again on new machines. When the third server crashed, a running agent found no leader, and `larch status` with the old file said that there was none.

**Cause.** Agents and tools learnt only ids that they lacked. The file's address always won, since behind NAT it may be the only one that works.

**Fix.** An agent notes which of the cluster's addresses each configured one stood for, and dials the member's own when that changes or was never learnt. A tool tries the member's own address
when the file's gives no server that knows a leader. `docs/internals/replication.md` has the rules.

**Tests.** `AgentsServers.AMemberThatMoves*`, `AgentsServers.AMemberThatMovedBeforeTheAgentStartedIsDialledToo`, `test_a_tool_with_an_old_file_finds_a_leader_whose_address_has_changed`.

**Cost.** Behind NAT, a tool may wait one more second while a server is down.
