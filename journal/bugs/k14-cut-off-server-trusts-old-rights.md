# K14: a cut-off server gave its data to a withdrawn operator

**Found by** the developers of 0.8.0, as a known issue.

**How it showed.** Cut a server off, and limit an operator to watching. `backup --allow-stale` from that server still gave that operator every chart.

**Cause.** A server with no leader can't tell a cut from a cluster that needs a rescue, so it let the rescue commands go by the last rights that it had heard.

**Fix.** It now begins a copy only for its own certificate, whose holder could read its disk anyway. `backup --allow-stale` uses that key if it is in the folder, and else the refusal names the file. The refusal is in the record under the operator's name.

**Tests.** `test_a_server_that_is_cut_off_gives_its_data_only_for_its_own_key`.

**Cost.** A rescue from the machine for backups first needs that server's file.

**What is left.** `promote`, `site resume` and `member force-verified` still go by the last rights heard, and keep their expected failure. Each speaks to every server of a site, so the same proof would need all their keys in one place in a disaster, and would make the operator's certificate worthless just then. They hand out no data themselves, but a site that they start goes on with the rights in its log.

**Why no server can do better.** Take two runs, in which some servers hear nothing from the rest after the same moment. In the first, the rest have burnt, and an operator who has every right gives one of these commands. It must work, or the cluster can't be rescued. In the second, the rest go on, and withdraw that operator's rights. The operator gives the same command, with the same keys. The servers have the same disks and get the same bytes, so it works there too. For `promote` those servers are the standby. For the other two they are one voter, beside others that the operator starts on empty folders.

| Way round | |
|---|---|
| `larch rights` waits for every server | No right could be withdrawn while any machine is down, and the cut-off one would still obey |
| Rights lapse without a leader | In the first run too |
| A rescue needs a second key, or the servers' own | Whoever is to rescue must hold it, and still does once withdrawn |

So the withdrawal has to reach those servers some other way. `larch rights` names each that it has not reached, for the operator to stop or reconnect.
