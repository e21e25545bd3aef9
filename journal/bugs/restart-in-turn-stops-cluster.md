# Restarting servers in turn, as the runbook says, stopped a cluster with a standby

**Found by** a tester.

**How it showed.** `larch status --wait` succeeded while both replicas were off, so the tiebreaker was rebooted too.

**Cause.** It counted only voters.

**Fix.** It also waits until the site lease could spare any one server.

**Test.** `Serving.AClusterIsWholeOnlyIfItsSiteLeaseCanSpareAServer`.
