# A second run of an interrupted `promote` kept the burnt arbiter

**Found by** the tester of the sites' fixes.

**How it showed.** The next power cut stopped the site.

**Cause.** Only the run that promoted dealt with arbiters.

**Fix.** A run that finds the site serving deals with those that have not been back since.

**Tests.** `test_a_promoted_site_outlasts_a_power_cut*`.

**Cost.** None.
