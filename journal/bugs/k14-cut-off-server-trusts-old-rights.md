# K14: a cut-off server gave its data to a withdrawn operator

**Found by** the developers of 0.8.0, as a known issue.

**How it showed.** Cut a server off, and limit an operator to watching. `backup --allow-stale` from that server still gave that operator every chart.

**Cause.** A server with no leader can't tell a cut from a cluster that needs a rescue, so it let the rescue commands go by the last rights that it had heard.

**Fix.** It now begins a copy only for its own certificate, whose holder could read its disk anyway. `backup --allow-stale` uses that key if it is in the folder, and else the refusal names the file. The refusal is in the record under the operator's name.

**Tests.** `test_a_server_that_is_cut_off_gives_its_data_only_for_its_own_key`.

**Cost.** A rescue from the machine for backups first needs that server's file.

**What is left.** `promote`, `site resume` and `member force-verified` still go by the last rights heard, and keep their expected failure. Each speaks to every server of a site, so the same proof would need all their keys in one place in a disaster, and would make the operator's certificate worthless just then. They hand out no data themselves, but a site that they start goes on with the rights in its log.
