# A hung server's old list cut agents off from its replacements

**Found by** the tester of the fixes to membership. The fix for [members that move](old-address-leader.md) brought it.

**How it showed.** Server 1 hung, and it and server 2 were replaced. When the leader then crashed, up to half of the agents never attached again, and their holders lost their locks.

**Cause.** The hung server's last directory tied with the new servers', and came first. Agents now dropped every learnt link that the newest list left out, even a working one.

**Fix.** A list overrules no server of a later term, nor one of its own term unless it is the leader's. An index of the membership in each directory would rank them exactly, but changes the wire.

**Test.** `AgentsServers.AHungServersOldListDropsNoLinkToTheServersThatReplacedIt`.

**Cost.** An agent that can't reach the leader keeps its link to a removed server until the next term.
