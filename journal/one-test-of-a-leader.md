# One test of a leader

**Problem.** A leader whose port lost 10% of its packets kept the lead, and a save's median took 30 times as long. One whose port dropped large frames stalled everything for as long as that lasted.
`status` called both sound. Slow syncs, a stalled store, a store far behind and a starved host each had a detector, and each new cause would have needed another.

**The rule.** The lead moves when another voter would serve most agents far better. [Replication](../docs/internals/replication.md#the-test-of-a-leader) has the numbers.
It replaced those four detectors, and the thread that measured starvation.

## The options

| Option | Verdict |
|---|---|
| Time the leader's answers against their usual | An overloaded leader looks the same, and nothing says that another would do better. Not built. |
| Every agent times every server | 60,000 messages a second from 1,000 agents. Not built. |
| Each agent does so seldom, and the leader pools the samples | One sick agent of three gives as many bad samples as a 10% loss at the leader. Not built. |
| Only the servers time each other | It can't see the agents' side, and an agent can't see whom an heir reaches. So both do it. |
| **A dozen busy agents, by lot** | Chosen. Each echo says how many agents there are, so nobody appoints them. The leader gets about 120 probes a second from agents, and 100 more from 1,000 that are not drawn. |

A port that drops large frames may hurt only one agent, and its message never arrives to show the fault. So twice a second the leader's probe fills a jumbo frame. Its connections to the followers then choke, and they elect another.
Agents' probes stay small, since a clinic's link may be thin.

## Wrong guesses

- **Most agents at once.** The first rule wanted a majority to be held up in the same tenth of a second. The simulator passed, but with real TCP the lead stayed under 10% loss: most losses are mended in a few milliseconds, and the rest hit different agents at different times. Now most must have been held up in the last 3 s, and a quarter just now.
- **Idle agents that probe once a second.** One probe that found no connection stood for a second, and moved the lead at start-up in two seeds of five. Now an idle agent is silent, and the servers' trips stand for its own.
- **Counting the quorum's trip as often as an agent's.** With the leader and one follower starved, the fed voter then looked no better, since it commits through either.
- **The same patience for an only agent.** When its own link began to lose packets, the leader's busy connection showed that first, and the lead moved in three seeds of five. It now needs 2 s, and one wait counts for at most 500 ms.

## Measured

The hospital's mix at 100 actions a second, from 200 terminals on 10 agents, with machines 2 ms apart. Each fault lasts 6 s, and the p99 is of that time, its start included. These are single runs on a machine with a load average of 40.

| Fault | The lead | A save's p99, ms | In 0.9.0 |
|---|---|---:|---:|
| None | Stayed | 96 | 250 |
| The leader loses 10% of its packets | Moved | 472, and 1,056 in another run | Stayed |
| It loses 5% | Moved | 300 | 800, and stayed |
| Its disk hangs | Moved | 817, and 198 in another run | 1,100 to 2,200 |
| Its syncs take 300 ms | Moved | 198 | |
| It runs for 25 ms in each 100 | Moved in one run. In the other it stayed, just after both others had given up the lead. | 1,663 and 529 | 1,100 to 2,200 |
| One agent loses 5%, or a follower 10% | Stayed | 203 and 113 | 300 |

The column for 0.9.0 is from other runs, and other changes have since shortened every save.

With one agent and a 10% loss, a save's median was 12 ms before and 16 ms after. With large frames dropped, two users saved 174 edits each in ten seconds, where they had saved none.

## What stands

- A single sync of 0.8 s now moves the lead. It took 1 s before, and then cost an election.
- Servers whose addresses name one host are compared only by their disks.
- A fault between the leader and a minority of the agents moves nothing, by design.
- A lossy server that follows is still called sound.
- A server of 0.9.0 answers no probe, so it is never an heir.
