# A door in the agent, and no real lock for slowness

**Problem.** 20,000 M processes on twenty machines signed on at 2 to 20 a second, for ever. Trips grew to a second, so runs missed the second that they had read. They were then cut at the clock with the header really locked, and all the others timed out and tried again.

**They now sign on in 17 to 48 s, which misses the goal of 15. One run stalled, and its cause is a guess.** [The last table](where-the-time-goes.md#with-the-door) has every run.

## The rules

1. **The queue is kept in the agents, sorted by the age of each action.** An agent has as many M calls at the servers as they answer in 20 ms and two trips, by Little's law, and three more, which evens out the agents' shares. Holders of turns and of new locks pass.
2. **Slowness doesn't make a run take a real lock.** Two late tries end a run at the clock only if it computed for over 100 ms. Otherwise it takes 32. A link is judged by its quickest ping, and not by commits, which may all have met the rush. A failover's loss of the stamp cuts nothing.
3. **Whoever has such a lock anyway frees it first.** Its run ends at the unlock, and gets one late try. One holder had gone on through 23 cold reads, for 6.8 s. Others waited 22 s for a turn, behind those who waited for them.
4. **Waiting makes no work.** A process past its run's deadline took a signal every 32 ms for as long as it waited. It now takes one a second, and dozes while it waits for a turn. An agent sends no lone report of an itinerary while calls wait.

[The first door](overload.md) held only an action's first call, so those inside could still fill the servers with their retries. This one holds any call, so a window that was too wide is corrected within a trip.

## What each gains

In the simulator (`overload_test.cpp`), where a server takes 3 ms for each message, and the peak is about 54 actions a second. One seed, with rules 3 and 4 in every row.

| | Carried at twice the peak | Recovery from that, s | From starvation | 200 sign on: a second; commits and awaited calls for each |
|---|--:|--:|--:|--:|
| Neither of 1 and 2 | 25 | 14.7 | 7.6 | 8.1; 9.4; 3.2 |
| Only the door | 42 | 6.8 | 7.2 | 10.0; 5.6; 2.6 |
| Only rule 2 | 20 | None in 15 | None in 12 | 6.5; 18.5; 0 |
| **Both** | 36 | 10.9 | 5.1 | 15.8; 4.3; 0 |

**Rule 2 alone is a loss,** since its further tries need the short trips that the door gives. And the first two columns scatter: ten seeds of nearly this code carried 36 to 48, and three had not recovered after 15 s. The simulator meters no processor, so its lead moves two or three times in these stories. Forbidding that took one seed from 36 to 44.

Rule 3's first half took the longest save behind a one-second holder of an inner lock from 3.8 to 3.5 s, which is within the scatter. Rule 4 was not measured by itself.

## What failed

- **The door alone, with real M on one crowded machine:** 19 of 2,000 in 25 s, against 44 without. The holder's first commit had taken a second, so it took its link for slow.
- **Trusting a process's commits once it had made eight.** On machines whose hosts withheld half of their cores, all eight were slow. Three such machines supplied real holders, who stopped the other seventeen: 1,125 signed on in 34 s. The leader's disk had also stalled for 7 s.
- **Thirty-two late tries for everybody.** One run stood at 569 for 33 s, and then made one a second. We gave the machines back without its logs. That length suggests a real holder that was late 32 times, hence rule 3's second half. The six runs of 20,000 since did not stall, but none is known to have met that case.
- **Messages that the door doesn't see.** When each action also sent a report of its itinerary, three of these stories failed.
- We blamed the leader for the slow sign-ons. Once the collapse was gone it had room, and the limit seems to be the header's line, with starved clients in it.

## What stands

- The door doesn't see a client machine that is short of processors, except through its agent's own delays.
- It doesn't bound those who wait for turns. Beyond a busy header's rate, that line grows, and its saves wait for tens of seconds while views stay quick.
- A run gives up in an outage of several seconds, so that timeouts work, and then awaits its `LOCK`. That makes real holders.
- The test of a leader is unchanged. It gave up no lead in the overloads on twenty machines, but it still looks only at the core thread's share.
