# A far preferred site lost the lead again and again

**Found by** a tester.

**How it showed.** With 80 ms between the sites, its healthy leader was called unsound, and handed back within a second.

**Cause.** The test of a leader took the agents' distance for a fault.

**Fix.** Up to 150 ms of each trip is not held against the preferred site. Stalls, disks and lost packets still are.

**Test.** `Serving.AFarPreferredSiteKeepsTheLead`.
