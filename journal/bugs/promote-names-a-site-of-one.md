# `promote` advised promoting a site of one server

**Found by** the tester of the sites' fixes.

**How it showed.** The advised command was refused.

**Cause.** The advice never counted that site's servers.

**Fix.** It names `backup --allow-stale` for a lone replica.

**Tests.** `LastCopy.ALoneReplicasNewerLog*`.

**Cost.** None.
