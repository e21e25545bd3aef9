# A name that led to the wrong server was never dialled again

**Found by** the tester of power cuts and changes of members.

**How it showed.** After a power cut two servers had each other's IP addresses for 2 s. No leader was ever elected.

**Cause.** `Peers::on_open` logged the wrong certificate and kept the connection. Nothing was sent on it, so it never seemed silent.

**Fix.** The connection is closed, and dialled again after the usual 100 ms. The same mistake was in two more places. A follower now drops a relay connection that refuses an agent
before it has attached any, and an agent [dials again](old-address-leader.md) a name at which another server answers.

**Tests.** `Peers.AnotherServerAtAMembersAddressIsAMistakeAndTheNameIsDialledAgain`, `Relays.TheLeadersNameIsDialledAgainIfItLedToAServerThatAttachesNobody`.

**Cost.** Ten TLS handshakes and one line of log a second, while the name is wrong.
