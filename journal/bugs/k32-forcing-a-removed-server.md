# `force-verified` could hand the lead to a removed server

**Found by** the simulator. [Half of it](forced-election-skips-servers.md) was fixed earlier: a server that the tool has not told can't win.

**How it showed** on the real programs. Server 3 is replaced by 4 while it is away. Servers 1 and 4 go down, 2 returns on an old disk, and 3 still runs. The tool found 3 through 2's old list, and printed "server 3 leads".

**Cause.** No disk that answered knew of the removal, and the tool ignored the one witness that was left, the operator's file.

**Fix.** It refuses while a server that it would force is missing from that file, and says to stop it or list it. A revoked server [is not even heard](k40-agent-believes-revoked-server.md).

**The same mistake elsewhere.** Two of four voters are enough to remove a third and go on. With those two disks lost, the tool said that nothing was lost, and a unanimous election went ahead by itself. Both now count the smaller quorum.

**What stays.** If the file still lists the server, it was never revoked, and every disk that knew is gone, nothing is left that shows the removal.

**Tests.** `test_a_removed_server_is_not_forced_to_lead_when_no_disk_remembers_its_removal`, `Removal.TwoOfFourDoNotLeadTwoEmptyServersThatMayHaveGoneOn`, `LastResort.TwoOfFourVotersMayHaveRemovedAThirdAndGoneOn`.

**Cost.** The file must be up to date before a forcing. Two lost disks among four voters need an operator.
