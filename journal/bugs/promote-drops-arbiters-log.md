# A promotion discarded writes that a live arbiter held

**Found by** the tester of sites.

**How it showed.** With 2 + 2 and an arbiter, the main site burnt while the second was rebooting. Promoting the second
lost all 50 writes.

**Cause.** Any server that was no heir was fenced, whatever its log, with a warning.

**Fix.** `check_passes_no_log` refuses while any such server has a newer log, and names the way to keep it. It runs
again once all are fenced, since the old site may elect until then. `force-verified` likewise refuses beside a newer
replica. `check_passes_no_voter` refuses to promote two of a site's three voters if the third may be the only one there
with a write. An arbiter that does give up entries lists the requests in them.

**Tests.** `LastCopy.*IsNotPassedOver`, `LastResort.ItNamesAReplica*`, `test_an_arbiter_lists_the_requests*`.

**Cost.** Logs are compared by length, so one idle entry is enough for a refusal. Of two standbys, only the newer can be
promoted while both run.

**Not built.** The heirs don't copy the newer log. If only an arbiter has it, and no voter's data is left, those writes
can only be listed.
