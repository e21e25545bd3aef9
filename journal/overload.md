# Why overload outlasted its cause

**Problem.** Offered twice its capacity, or starved for ten seconds, a cluster should stay near its peak, and recover within seconds.
Once saves stayed above 20 s for two minutes. This first part mended recovery in the simulator, but carried only 45% of the peak meanwhile. [The second](a-door-in-the-agent.md) has the door that stands.

**With real M,** 1,200 terminals on four shared cores fell from 270 actions a second to under 50 in a surge, and had not recovered 20 s after it.
In another such run, 57,000 runs ended at their time limit, for 7,000 that ended at an input. The host's load was 67 to 94, so these show only the shape.

**In the simulator** (`overload_test.cpp`) a server takes 3 ms for each request or read. So 200 users can queue for as long as 20,000 would at a real one.
The peak is about 54 actions a second, and a third of that is offered before and after. With no waste, the backlog would drain in 5 s. One seed each, and recovery to the next 4 s:

| | Carried at twice the peak | Recovery from that | From ten seconds at a tenth of the speed |
|---|--:|--:|--:|
| Before | 24 | None in 24 s, and falling | None in 24 s, and falling |
| Waits don't cut a run | 24 | 24 s | 12 s |
| The roll rests | 25 | 12 s | 20 s |
| **Both** | 24 | 12 s | 8 s |
| Both, and a door | 37 | 8 s | 8 s |

## The rule: waiting must not make more work

Two limits in seconds assumed a quick leader, and multiplied the load on a slow one.

- **A run ended 250 ms after it began, waits included.** With slow trips that was after every few reads, and each piece needed a commit. Its first 64 waits now count for nothing (394c5108).
  On a slow link, a run's writes may therefore appear later.
- **A late holder made the leader call the roll** of all who wait for a turn. Their answers filled its queue, which made the next holder late. The pause between rolls allowed
  200 µs for each answer, and only for lobbies. The leader now times the answers, and rests eight times as long (2f969c3a).

A third remains. Once a trip nears a second, no run that reads `$HOROLOG` makes its deadline, so it really takes its locks.

## The door (f6379c16, reverted)

To keep trips short, the agent held an M process's first call after a pause, while it had as many calls at the servers as they answered in 20 ms. Later calls passed.

| Try | Result |
|---|---|
| Shut after four slow answers, and admit one for each quick one | No gain. Hundreds had come in before it shut. |
| A window by Little's law | The table's last row. With 600 users it carried 14 a second of a possible 16 while starved, against 2. |
| Count those who wait for a turn too | 43 at twice the peak, but 12 s to recover |

Saves that were inside already still filled the server with their retries. In the one pair of runs with real M, at a host load of 187, the door carried more at first, and then took twice as
long to drain. That proves nothing either way, and it is 200 lines in every action's path. Measure it on a quiet machine before taking it up.

## Wrong guesses

- I built the door first, since I blamed the queue. The collapse went on behind it, and the counters showed an idle server. They don't count answers to a roll.
- I suspected handovers, which overload does cause. Without them it collapsed just the same.
- My first model charged a ping as much as a commit, and pings alone took 60% of the server.
