# The tiebreaker's key copied the whole database

**Found by** a tester of rights.

**How it showed.** `larch backup` with `server-7.pem` as `admin.pem` copied every chart. By reading, the same key could relay agents with rights of its own choosing, revoke certificates, and claim the lead, either as itself or as a voter on a detour.

**Cause.** Any member's certificate was trusted alike.

**Fix.** A server may send only what its role needs: see [the decision](../roles-of-peers.md).

**Tests.** `test_the_key_of_a_server_without_a_store_copies_none`, `StolenTiebreaker.*` and `Seal.*`. The planted bug is `obey_the_tiebreaker`.

**Cost.** A signature on each message of a detour, which is taken only in a swap of roles whose link is broken. A hello to each peer at each change of leader.

**What remains.** That key can still stop the cluster, since the tiebreaker says who serves. An agent or tool whose `larch.toml` lists the tiebreaker believes what answers there. Until format 9 is confirmed, a detour needs no signature.
