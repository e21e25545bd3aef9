# A revoked key worked after a power cut

**Found by** the developers, who had narrowed the promise for it.

**How it showed.** After a power cut, a server whose store had not been flushed accepted a revoked operator. So did a restarted server that had known of the revocation only from another's hello.

**Cause.** The store has a revocation only after its next flush, and no log is replayed without a leader. Hearsay was kept in memory alone.

**Fix.** A server keeps every revocation that it knows in the file `revoked`. For an entry of its own log, that is synced before it counts as applied, and so before `larch revoke` returns.

**What no system can keep.** Take a server that was down during the revocation, and starts with no member in reach. It holds the same as if the key had never been revoked. In that run, the key may be the last operator's, and the server the last copy,
which `backup --allow-stale` must be able to take. So it must serve the key in both. Making `revoke` wait for every server would prevent it, but then one dead server would keep a lost key working on all the rest.
`revoke` names the servers that have yet to learn. The expected failure that demanded this refusal is gone.

**Tests.** `test_a_revoked_key_is_refused_after_a_power_cut_that_the_store_did_not_outlast`, `test_a_server_that_missed_a_revocation_keeps_what_a_member_tells_it`.

**Cost.** A small synced file for each revocation, written by the applying thread.
