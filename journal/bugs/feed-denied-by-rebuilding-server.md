# A server that was being rebuilt denied a permitted reader of the feed

**Found by** the tester of rights.

**How it showed.** A reader whose right came from `larch rights` ended as `denied` when it turned to a server with an empty folder.

**Cause.** The server judged the request before it asked whether it knew the agents' rights.

**Fix.** It asks first, and says `retry` if it doesn't.

**Tests.** `test_a_server_without_a_store_denies_no_reader_of_the_feed`.

**Cost.** In an outage, a forbidden reader waits for its refusal.

**What remains.** A relaying server still keeps the record of reads by its own rights, which may be old.
