# One outbox, and one setting for networks that run out of packets

**Problem.** Eight mechanisms held messages back to save packets, and three signals decided when agents should go through followers. All were fitted to the tunnels of [the test machines](slow-hosts.md).
They switched on at 8,000 packets a second, which is below the ordinary peak, so a leader with an ordinary card always paid their waits. The signals had [misfired three times](spreading.md).

| Option | |
|---|---|
| Keep detecting | A machine can't see its own link's queue. Every signal that we tried also fired for a busy host or a slow disk. |
| A configured share of agents for each server | It costs those agents a round trip at night too, and says nothing of how long to hold a message. Not built. |
| **A configured packet budget, from which all else follows** | Chosen (4702991). The old code is at 162f0e4. |

| Went | In its place |
|---|---|
| `Pacer`, `send_soon`, `send_notice`, the relay's batches, the agent's held pings, and the gaps of recalls and appends | `wire::Outbox`: a deadline for each message, and a line once the budget is spent |
| The gap between entries | Nothing. It had [shown no gain](leader-packets.md#the-options). |
| Followers taking turns | Each gets a batch every millisecond |
| `Spreader`, with its loop lag, commit times, recall times, wariness and evening out | `AgentRouter`: packets sent against the budget |
| `Lifelines`, which found an agent's connection from its epoch | The router remembers whom it sent where |
| The `Crowded` message | A field of `Attached` |

In `src` that removed 942 lines and added 551, the setting and the spin gate included. It removed 28 constants and 17 options, and added 18 and one.

Two things were given up. A dead client's held ping is no longer dropped, so under a budget its locks may last half a second longer, as a frozen client's always could.
And agents no longer move from a slow follower to a quick one, which had paid only with one link capped.

## Measured

`bench/packet_link/many_agents.py`, on 32 cores with nothing else running, old and new in turn, three runs of 6 to 8 s each at 80,000 requests/s. These are ranges, and waits are in ms.

| 1,000 agents, 22 µs a packet | Leader's packets/s | View p99 | Open p99 | Save p50 | Save p99 |
|---|---|---|---|---|---|
| 0.5.0 | 26,500 to 27,500 | 23 to 26 | 29 to 30 | 90 to 99 | 107 to 130 |
| The outbox at 20,000 (07b865e) | 29,500 to 30,200 | 27 to 30 | 31 to 33 | 97 to 103 | 122 to 130 |

| 300 agents, no limit on packets | Leader's packets/s | View p99 | Open p99 | Save p50 | Save p99 |
|---|---|---|---|---|---|
| 0.5.0 | 23,500 to 24,700 | 9 | 12 to 14 | 71 to 82 | 84 to 126 |
| No budget (07b865e) | 48,000 to 50,700 | 10 to 11 | 12 to 15 | 80 to 90 | 96 to 109 |

So holding nothing doubles the packets, and on this model gains no time: one thread delivers all of a host's packets, so even its "ordinary card" is far from one. We have no run on real cards.

The first table was a tenth worse than the old code. A held ping left in a packet of its own, where it used to take a heartbeat along, and every range over 8 KiB was acknowledged. Both were mended in 5a4a187, which has not been timed again.

## What went wrong

- **Servers starved agents.** At first messages to servers spent the budget without waiting for it. With a small budget Raft took all of it, and `LostFollower` saw a stall of 121 ms. They now stand outside it, though the router counts them.
- **A leader's own pause looked like a follower's silence,** since what the outbox held through the pause counted as sent before it. The router now waits 60 ms after a pause (60e2aa3).

## Idle agents

Each ping made a log entry and a sync, and any message kept the loop spinning. Pings now ride the next entry, and routine messages start no spin. With 300 agents and 100 requests/s the leader took 0.21 to 0.22 of a core,
and now 0.10 to 0.12, in the same runs. A whole core has been seen with such agents, but this model did not reproduce it.

## Reads on followers

A follower that carries agents answers their reads itself, and the leader only confirms. That had never been compared with plain relaying. We set `max_running_drafts` to 0 on one binary and not on another, with 60 agents at 80,000 requests/s,
40 µs a packet and a budget of 8,000, so that 35 to 48 agents were away. The machine had a load average of 33 to 49.

| Three runs each, in turn | View p99, ms | Save p99 |
|---|---|---|
| Followers read | 18, 23, 32 | 319, 352, 436 |
| The leader reads | 65, 25, 20 | 940, 352, 319 |

That is no difference. But this load has only about 700 such reads a second, and the model charges nothing for bytes, which are what the mechanism saves the leader.
It was built for ten times the load, so we repeated the trial there, on separate machines. [It pays, and stays](many-machines.md#reads-on-followers).

## Where the extra packets went

With 1,000 agents the leader still handled 31,300 packets a second against 0.5.0's 26,100 to 27,100, and waits were 8 to 22% longer. We had suspected recalls. Counting packets by their first message showed those to be equal.

| Cause | Cost | Change |
|---|---|---|
| Each follower got a batch every millisecond, though a commit needs only one of two | 1,900 packets a second | They take turns again (30b8a3a). Raft's packets fell from 3,800 a second to 2,100. So that cut had been a mistake. |
| Every increment's reply left at once, in case a keeper had refused it, and drew an acknowledgement | 1,500 packets a second | Only a contested request's does (07fc1aa). |
| An agent's first wide fetch waited for the window of pieces to open | Two round trips | A range leaves whole (83e59df). |

The p99 of views and opens there is that of cold agents, which take five or six trips to warm up: with 1,000 agents, each does under one action a second.
Fetching a dictionary widely at its second miss and not its third might save one more. That was not tried.

## The waits of 0.8.0

| What waits | For at most | At 20,000 |
|---|---|---|
| Entries for followers, who take turns, and what a follower passes on for its agents | The time of 20 packets for each turn, or 2 ms | 1 ms |
| A reply that no caller awaits, such as a heartbeat's | The time of 200 packets, or 30 ms | 10 ms |
| A write's recalls, beyond the first 64 agents | The time of 5 packets for each, or 1 ms; 0.5 s in all | 0.25 ms each |
| A client's ping, on an agent whose round trip to the leader is under 250 ms | 0.5 s | |
| What matters only once an agent sends, such as a recall from one whose lease has lapsed | Until the reply to its next heartbeat | |
| Anything for an agent, once agents have had the whole budget | Its turn | |

The leader tells each agent its budget. The agent then renews its cache's lease only along with a call, and otherwise sends one heartbeat a second.
If its leader's connection closes, it waits 0.5 s for a new leader before it tries a follower.

A leader that uses nine tenths of its budget for 0.8 s sends agents to stewards, a tenth of them every 200 ms. It keeps at least half with one follower,
a fifth with two, and a seventeenth with four. After 0.8 s below three quarters it calls back as many as will fit. A leader whose loop falls behind at a lower rate takes that rate for its budget,
and regains 2% of the setting each second. If a follower leaves Raft's messages unanswered for 60 ms while another answers, the
leader calls that follower's agents back at once.

This runs the clinic on one machine, against servers whose packets share one queue at 22 µs each, with a round trip of 1.7 ms. Options after `--` go to `larch bench clinic`,
whose one thread would add 0.7 ms to each call. [Another entry](past-comparisons.md#with-1000-agents) has figures.

It needs root, iproute2 and about 12 cores.

```sh
./run build && cmake --build build --target packet-link
sudo bench/packet_link/many_agents.py --agents 1000 --budget 20000 -- --threads 4
```
