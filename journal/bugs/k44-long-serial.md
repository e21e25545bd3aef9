# A certificate with a long serial is accepted

**No bug.** **Found by** a reading of the history: c7463be dropped a check that refused a serial of over 64 bits.

That check guarded a conversion, into a field that nobody read. It kept nobody out: only the holder of the authority's key can choose a serial, and could as well choose a short one.
A peer gets in by the authority's signature, and its role and name decide the rest. Revocation goes by name, so no two serials can be confused. Nothing in `src` reads one.

**Tried once, by hand.** We signed an agent's certificate anew with a serial of 152 bits. The agent was served. After `larch revoke agent` its connections were closed and its next write failed.

**Tests.** `test_only_this_clusters_certificates_get_in` and `test_revoking_a_machine_closes_its_connections_and_spares_the_others` hold the promises. Nothing was changed.
