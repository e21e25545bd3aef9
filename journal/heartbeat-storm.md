# A storm of heartbeats after a failover

**Problem.** On 1,000 machines the leader lost power, and requests all but stopped for 7 s, twice in two runs. Release 0.3.0 had stalled for 1 to 2 s. On 300 machines, and
with 976 agents on quick hosts, the same code recovered in 0.6 to 0.7 s.

**How we knew.** During the stall the new leader's link carried 22,000 packets a second each way, and an echo from its follower took 200 to 270 ms, while in one run only 3,000 requests
a second ended. So the packets were not requests. We did not record their kinds, and the rest is from the code. An agent that is refused a cache lease asks again after 20 ms. A leader gives none
until its first entry applies, and [escrow](escrow.md) now holds that entry for about 200 ms. So 1,000 agents offer 50,000 packets a second. Once the link's queue is longer than the leader's own
250 ms lease, it never has one to give, and the storm feeds itself. No follower looks sound either, so nobody is sent away.

**Options.**

| | Cost |
|---|---|
| Agents back off after a refusal | They get their leases up to 300 ms late, and meanwhile send every read to the leader. Old agents still storm. |
| The leader delays its refusals | The same lateness. |
| The leader holds the heartbeat until it can give a lease, or for 250 ms | None that we see. Chosen (fc8d71e). |

In the simulator, two agents send 10 to 15 heartbeats during the hold without it, and at most 4 with it.

**Wrong guess.** When we designed the hold, we counted what it cost reads and locks. We did not ask what else waits for a leader's first entry.

**Not shown.** With 992 agents on 62 machines the collapse didn't happen either way: a write's longest wait was 0.67 s, in one run each. In the second of the failover the new leader
took 23,000 packets without the change and 15,000 with it. So the cause was still an inference. A [model of the link](idle-agents.md#the-failover) later showed that this change was not enough.
