# An agent with a server's number didn't follow its name

**Found by** the tester of the fixes to membership.

**How it showed.** The servers knew a member by name, and an agent's file gave its number. When the name moved, the agent went on dialling the number alone.

**Cause.** Once a member had answered at a configured address, that address stood for the member's own for as long as the text of that stayed the same.

**Fix.** The name is dialled too, once the configured address has led nowhere for 2 s, and dropped when that works again.

**Test.** `AgentsServers.AMembersNameIsDialledWhileAnotherAddressForItLeadsNowhere`. [A number](agent-keeps-dead-alias.md) was later treated alike.

**Cost.** While a server is down, an agent may dial a name that it can't reach, and logs that once.
