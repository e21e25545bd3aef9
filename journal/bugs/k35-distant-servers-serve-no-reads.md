# Servers that were all far apart served no reads

**Found by** the developers, in their work on [bad links](../bad-links.md#a-distant-leader).

**How it showed.** With round trips of about 300 ms between all servers, writes went on, but no read was answered until the links improved. Nothing was lost or stale.

**Cause.** A read was answered only while the leader's lease ran. That is counted from when a heartbeat was sent, and had run out by the time that the answer was back.

**Fix.** A read need only have *run* before the lease's end, since no later leader can have been elected by then. So the leader notes when each had run, and answers once the lease has reached past that. With a running lease this is the old rule.

**Wrong guess.** We had twice put this off as a second path for reads, with a round of messages of its own. The heartbeats are that round.

**Test.** `ThinLinks.ServersThatAreAllTooFarApartForALeaseAnswerReads`.

**Cost.** None on links within the limits. Beyond them caches still get no lease, and leaders still give way, in the end about once a minute each.
