# Gets beside a flood of groups started an election storm

**Found by** the tester of heavy use.

**How it showed.** A new leader every 1 to 3 s for as long as the load lasted, with no fault.

**Cause.** Before it leased a range, the leader's core thread walked and sorted every unapplied write in that subtree. The queue bounds requests, and a small group has 400 writes.
One turn with 256 ranges took a second, so heartbeats stopped.

**Fix.** `RecentWrites` stops after 2,048 writes and takes the whole span for written. That is safe for each caller: it declines a lease, rejects a follower's draft, or has a read wait for told writes.

With that alone, turns still took up to 0.44 s and one run had an election. The write gate can hold millions of spans, and let all that were ready pass in one turn. It now stops after about 16,384, and goes on in the next.

**Tests.** `RecentWrites.TakeAllOfASpanForWrittenRatherThanSearchAFlood` and `WriteGate.*`.

**Cost.** During such a flood its subtree is not cached anew, and reads of it can wait for the queue. Escrow's search of the same structure must be exact, and is not bounded by this.
