# A starved server kept the lead, and starved stewards kept getting agents

**Found by** [the runs on many machines](../machines-0.8.0.md), f1 to f3, whose hosts stole 3 to 5 of a server's 8 cores.

**How it showed** on one machine. Three voters and a replica had a loopback address each, with 16 agents under the clinic. A starved one was stopped at random for 60 to 75% of its time, in spells of 10 to 60 ms, or shared one core with busy loops.
The machine was itself overloaded, and each figure is one run. Every answer was right, and every database passed its check.

| Starved | Before | After |
|---|---|---|
| The leader, a voter and the replica | It led to the end. | The other voter led within 5 s, in six runs of six. |
| The leader, by eight busy loops | It led to the end, and carried 9,100 of 30,000 requests/s. | It handed over, and 19,000 were carried, at a load average of 170. |
| All four, with stewards forced on | Agents were called back 212 times in 24 s. | 30 times, and then none was sent. |

**Cause.** No stall was long enough for an election, and nothing else asked how a leader was doing. A steward that had lost its agents for 60 ms of silence looked sound again 200 ms later. Each move makes an agent check its whole cache.

**Fix.** Each server measures the time that its machine denies it, and every Raft frame carries the verdict. It is *starved* after three seconds in a row of 25% or more, and *fed* after three under 15%.

- A starved leader hands over to a fed voter of its site, which is as fit to lead as a preferred site's heir must be. It then neither hands over nor is handed to for a minute, which doubles each time, up to an hour.
- A starved follower is sent no more agents. It loses those that it has by the old rules.
- Neither applies between servers whose addresses name one host. A server of 0.8.0 says nothing, so it is never an heir. No format changes.

| Measure | Verdict |
|---|---|
| Strain, or the length of the loop's turns | An overloaded leader looks the same, and to move it is the worst answer. Beside busy loops its strain even fell, to 0.1. |
| The host's count of steal | [Once built, and cut](../cutting-mechanisms.md) with no gain shown. It was summed over all cores. This fix hasn't been measured under real steal either. |
| The followers' times to answer | The leader's own stalls are in them. |
| How late a thread wakes from naps of 10 ms | Chosen, as it is the same in any role. But alone it saw no busy loops, which the kernel lets a sleeper pass. |
| The main thread's waits for a core, while the process uses under half its cores | Added for those. It rises with the lead, so at first the heir handed straight back. |

**Tests.** Sim `Starvation.*`, whose servers are told their true pauses. `StarvationProbe.*` has only the probe's arithmetic: no test starves a real process, since a loaded test machine has no fed server.

**Cost.** A thread that wakes 100 times a second, and two bytes in a frame. If all hosts are crowded alike, or under equal quotas, the lead may move twice for nothing, and again ever more seldom. At load averages near 100 it did, here.
If all are starved, the leader does without new stewards. In four pairs of runs it then carried 45,200 requests/s against 47,800, which is within their noise, and a save's p99 was 0.4 to 1.2 s against 0.8 to 4.8.

**What stands.** If every voter is starved, work ends, but slowly. With 60% stolen from all, saves waited up to 18 s, and a load beyond what was left queued for as long as it lasted. Spells of 10 ms stayed near the threshold, and stewards were still used.
A steward that starves only while it works can get agents again 3 s after it has lost them. Nothing rebalances stewards.
If every other voter is resting, a starved leader stays, as before. It may hand over to [one that is partly cut off](starved-leader-picks-unfit-heir.md).
