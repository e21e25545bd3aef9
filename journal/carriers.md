# Carriers: sockets and TLS leave the core thread, but only under load

**Problem.** With 1,000 agents, 0.7.0's leader stopped at 0.9 to 1.1 million requests a second with its core thread full. In a profile with 300 agents, TLS took 16% of that thread,
system calls 14, copying 14, flushing and the loop 12, and coding 8. The senders took over only the `send` call, since one TLS session can't be shared between threads.

## Options

| Design | For | Against |
|---|---|---|
| An Asio loop on each of several threads, always | Simplest | A lone write passes six more hand-overs. With carriers forced onto their threads, its median was 2.5 ms against 0.95 (one run each, on a host that kept our cores waiting). |
| Move connections between Asio loops as the load changes | No hand-over at a light load | Not built. Reads in progress and queued messages would have to move in order. |
| **Carriers that any thread can run** | The same, and the queues stay put, so a move can't reorder anything | A second epoll inside Asio's |

A `Link` has a socket, its TLS session and its multiplexer, and belongs to no loop. A `Carrier` has some links, an epoll and a queue each way. At a light load Asio watches that epoll,
and the core thread runs the carrier. Agents and tools use the same code without threads. The bare epoll also ends Asio's spare `recv`, which was half of all of them.
An echo over TLS costs what it did: 28 µs for a round trip, 24 spinning, and 1.6 million messages a second.

Handshakes pass to greeters one step at a time, so their ration went, with the senders, their parcels and the time limit on flushes. Beside 1,000 handshakes an echo's p99 fell from 0.9 to 0.15 ms.
On under four cores nothing now limits a turn that writes to a thousand agents.

## What threads would have broken

- **A hung leader would have seemed alive,** as its carriers went on acknowledging pieces. They stop reading once the core thread has taken nothing for 100 ms.
- **After a freeze the core thread could wake first,** and take its followers for silent. It now reads the sockets itself after a gap of 50 ms.
- **The read service measures an answer by the backlog before and after it.** A shared counter would fall in between, so the core thread has its own copy, which reports update between calls.

We ran 14 of the rig's fault tests, and 19 process tests under ThreadSanitizer, on throwaway builds whose carriers moved every 10 to 40 ms. All passed.

## Results

`bench/leader.py` on a quiet 32-core EPYC virtual machine, which had the three servers, all agents and the generator. Each figure is one run of 2 or 3 s.
"Now" has all of 0.8.0 up to "Show operators how strained a server's threads are", so these runs don't show the carriers by themselves.

| | 0.7.0 | Now |
|---|---|---|
| Deferred clinic, 1,000 agents, offered 1.2 million: thousand requests/s | 542, 656 | 1,192, 1,218 |
| Offered 2.2 and 2.6 million | 854, 866 | 1,227, 1,343 |
| Offered 800,000: a view's p99, ms | 428, 2,282 | 40, 37 |
| 8 agents: a lone set, ms | 0.35, 0.38, 0.35 | 0.29, 0.40, 0.38 |
| One lock among 32 sessions, requests/s | 7,378 | 6,358 |
| Sets from 4,096 sessions, thousands/s | 265, 266, 287 | 389, 359, 358 |
| From 16,000 sessions | 405 | 326 |
| The core thread's µs for a set, without spinning | 2.66 | 2.81 |
| For a request of `writes`, of which a third are locks and unlocks | 2.34 | 2.55 |

In the second run of each clinic row the leader had 10 cores to itself.

**A wrong guess:** that the core thread's time for a write would fall to a third. With 8 agents a packet holds hundreds of sets, so there was little networking to save, and that time has not fallen at all.
It includes what transactions added, and the turns of a loop that no longer batches as much. We suspect a third cause: a decoded message is several cache lines, and its key and value more, all last written by
another core, where its frame was one or two. Handing small frames over still encoded is the next thing to try. The two rows that got worse are single runs.

Three more runs of each, alternating with 0.7.0 on an idle machine, gave these medians, with the worst in brackets. Sets from 4,096 sessions went from 272,000 (205,000) to 349,000 (319,000). Those from 16,000 went from 340,000 (232,000) to 300,000 (290,000), which is still unexplained. The hot lock was no slower.

The carriers also cost CPU. In the flood of sets they took 5.7 cores, over half of it spinning, and the agents 6.1 against 1.3, as they were answered in smaller batches.

## No clear gain

These were single runs on a host that kept our cores waiting, where 0.7.0 carried at most 674,000 requests/s.

| Tried | Result |
|---|---|
| Carriers nap for 50 µs, so that nobody need wake them | The clinic's most fell from about 1.45 to 1.05 million. Sets were unchanged. |
| Four carriers for agents, not eight | 1.46 million; eight on a leader with nine cores of its own carried 1.45. We keep eight, for when the core thread has less to do. |
