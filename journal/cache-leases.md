# The leader's side of the cache

**Problem.** Agents answer reads by themselves, and every read must still be linearizable. A failover may stall writes for 1 s, and
a handover for 100 ms. The first design had five rules that we changed while writing it. None of the originals was built; each
fell to an argument or a sum, and the simulator and the fault rig check what replaced them.

| First rule | What is wrong with it | Now |
|---|---|---|
| Register a range, then read it; the agent discards a fill that a recall crossed | The range's extent isn't known until it is read, and the agent needs state for each crossing | Read first. Then, on the core thread, cut it back to what no write has touched, register it and send it. A recall can only follow it on the stream. |
| A lapse of the lease ends every range, and no renewal passes an unanswered recall | A pause of half a second would empty a cache | Recalls and renewals share one ordered stream, so a renewal proves nothing until the recalls before it are done. A lapse loses nothing. |
| A new leader waits out a whole cache lease | 450 ms of election and 500 of waiting leave nothing of the 1 s | A cache lease ends at most 300 ms after its leader's, so the wait is 300 ms. Measured stalls are 620 to 760 ms. |
| The same after a handover | The limit there is 100 ms | The old leader recalls everything while it still serves, and logs that it has. Measured: 7 to 28 ms. |
| After a failover, revalidate by log index | Every server would keep a history of writes | The agent sends a checksum with its next miss. It costs the server a scan, and saves the bytes. |

A handover can't be undone. Raft's transfer skips the wait for the leader's lease, so a leader that granted cache leases again, after
a transfer that seemed to have failed, could be wrong. If the chosen server doesn't take over in a second, any other will do.

**What it costs.** A write to a range that another agent holds takes one more round trip. A save's first write to a chart usually pays
it, and the other twenty don't, since the whole range goes. Recalling only the written key would have made each of them pay.
