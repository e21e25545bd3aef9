# Thin links, distant leaders and damaged bytes

## A flipped bit killed the process

**Problem.** Any TLS error after the handshake ended in `std::bad_alloc`. The code looked right: a `string_view` was made empty, assigned inside a `try`, and tested afterwards.

**Cause.** GCC 12 removes the first store, as if the call that overwrites it could not throw. Six lines reproduce it at `-O2`, and `-fno-tree-dse` cures it. Rewriting that one loop would have left every other
`catch` at risk, so the flag is on for all the code, and `tests/unit/base/compiler_test.cpp` fails without it. Our first version of that test, with a plain `try` and no lambda, passed without the flag.
No test had damaged a byte or moved a wall clock; the rig now does both (de4c78d).

**Core dumps.** `RLIMIT_CORE = 1` also stops piped dumps and keeps debuggers working, but a hard limit of 0 can't be raised to it. `PR_SET_DUMPABLE` works under any limit, and costs only that a debugger needs root.

## Large messages

**Problem.** An agent on 5 Mbit/s never finished writing 1 MiB: its heartbeat stood behind the value for 1.7 s, so it dropped the link after 0.8 s and began again. Servers did the same to each other with elections.

| Option | |
|---|---|
| Count any arriving byte as life | It cures the downlink only. An upload brings no bytes back, and a bystander still waits 1.7 s. |
| A second connection for large messages | Both fill the same queue in the router, and every order between them needs a protocol. Not built. |
| Pieces, with `TCP_NOTSENT_LOWAT` | That bounds only the sender's own buffer. TCP still fills a router's, or a proxy's. Not built. |
| **Pieces, in a window that follows the delay** | Chosen (de4c78d). It needs nothing of the path, and the simulator runs the same code. |

The window must not mistake a busy host for a queue, or a starved machine would throttle Raft. So it shrinks only when every acknowledgement has been late for 200 ms, and at its floor it takes the delay as the new base.

With pieces of 8 KiB, the floor alone overshot the target at 5 Mbit/s. The base then rose, and the bystander's longest call was 92 to 98 ms. With 4 KiB it was 79 (07b865e).
Asking for acknowledgements only when the window is full looked like a free saving. But bytes that nobody acknowledges then close the window falsely, and a trickle widens it without end. They are asked for from half a window.

**What may pass.** Only large messages are passed, and a new kind of message is in the ordered lane unless it is listed. Letting replies pass a range would need the agent to remember what had overtaken each fetch.
Ranges are at most 256 KiB and mostly under 10, so they keep their place. The simulator draws pieces of 15 to 100 bytes, so that its small messages pass each other.
With ranges moved out of the ordered lane, it finds a stale read by seed 24.

**Raft.** A heartbeat that passed entries would be refused, and the leader would send them all again. A new message that says nothing of the log keeps the lease instead (2f6f389).

**On a fast link** the queue is the log. Sixteen writers kept 16 MiB ahead of everybody. Holding large writes in the write gate would have tangled them with recalls, so they wait in front of the whole leader, where it looks like a slow network (07b865e).

## A distant leader

A leader 300 ms from its followers heard them often enough to stay, and never soon enough for a lease.

| Option | |
|---|---|
| Confirm reads with a round of messages | A second path for reads, and every call would still take 300 ms beside two servers that could do better. Not built. |
| Transfer the lead | A transfer needs a round trip within 300 ms. |
| **Step down, and let the others stand first** | Chosen. It counts only while verified followers answer, since a leader that is rebuilding its quorum has no lease either and must stay. |

If all servers are that far apart, each leader would fail alike. So the patience grows, and writes go on with ever rarer elections. Doubling gave 17 terms in the first minute, since each server counts for itself; it now grows fourfold. Reads don't, and the status says why.

## Names

Asio has one thread for all lookups, and gave the first address the whole time limit. Each name now has its own thread and keeps its last result, and addresses race.

## Before and after

`bench/stalls/run_stalls.py`, single runs on a machine with a load average of 25 to 70. The waits are the bystander's longest.

| Case | 0.5.0 | Now |
|---|---|---|
| 16 writers of 1 MiB | 266 and 278 ms, at 82 to 88 MiB/s | 56 and 81 ms, at 107 to 121 MiB/s |
| A clinic on 5 Mbit/s | 22 s, and a call gave up after 30 s | 79 to 96 ms; a call takes 1.03 to 1.07 times its time on the wire |
| Servers on 40 Mbit/s | An election at the first group | None in 20 groups |
| A leader 300 ms away | The bystander never returned | 0.7 to 0.9 s, and one election |
| Odd names | No server within 40 s | 0.28 s |

With pieces but no turns for large writes, the first case carried 170 MiB/s in a quieter minute, and the bystander waited 166 to 193 ms. So the turns may cost large writes a third of their rate.

## The windows and timeouts of 0.8.0

TCP alone would fill every buffer along a thin link, so the sender keeps only a window of pieces unacknowledged. The window starts at 32 KiB,
doubles while acknowledgements are prompt, and shrinks once all have been late for 200 ms. That keeps the link's queue near 20 ms, or half of the round trip if that is more.
After a second without pieces it is at most 256 KiB. A range leaves whole as soon as the window has any room.
A link gets no more ranges, only answers, while more waits for it than 128 KiB and what it has delivered in the last half second.

Small messages are acknowledged once in 16 KiB. A connection has on its way at most 64 KiB of them, and as much again as it has delivered in the last half second.
The rest wait in the sender, where sessions take turns and renewals pass them. Raft's entries have their own limit instead.

A renewal goes through the log, so its answer is as late as commits are. An agent that hears the leader meanwhile tells the waiting client so,
and a client with several agents then stays. An agent whose own heartbeat has gone unanswered for 2 s says nothing, so the client moves on.

An agent gives up a connection that has brought nothing for 0.8 s and four round trips after a heartbeat, which is at most 2.8 s. After an `Attach` it allows one round trip.
If that goes unanswered, it asks all servers for a sign of life, and tries those first that gave one. A follower gives up its relaying connection after 3 s of silence.
When an attachment ends, whatever of it is unsent is dropped, and clients send their calls again.

While it has no attachment, an agent dials a server that doesn't answer every 200 ms. Each client's last ping, if under 1.2 s old, follows the `Attach` at once.
So a renewal leaves within 200 ms and three round trips of the end of a cut.

| Limit | Value | At the limit |
|---|---|---|
| Looking up a name for the first time | 10 s | The dial fails. |
| Connecting over TCP | 1 s for each address | The dial fails. |
| A server's answer to `larch status` | 1 s, and four times as long as connecting took | It is shown as unreachable. |
| TLS handshake and preamble | 10 s | The connection closes. |
| Accepted connections that have yet to finish that | A quarter of the limit on open files, or 8,192 | The oldest closes. |
| Open files of a server or an agent | Three quarters of its hard limit (`ulimit -Hn`) | It closes new connections, and logs why. |
| Data or keepalive probes unacknowledged | 10 s | The connection closes. |
| TLS records under one key | 1,048,576 | The sender moves to its next key. |
| Output queued for a local client | 16 MiB | The connection closes, and the client resumes its sessions on a new one. |
| Output queued on any other connection | 256 MiB | The connection closes. |
| Input from one connection at a time | 64 KiB from a local peer, 128 KiB over TLS | The others are read first. |
| Messages in a turn | 512 from servers, and 512 from agents | The rest wait for the next turn. |

Agents and tools dial the addresses in their file, which may differ from the members' own, as behind NAT.

| Who | Also dials a member's own address if |
|---|---|
| An agent | Its file lacks that id, the member's address has changed since it first answered, or it has not answered as a follower or leader at the file's address for 2 s. An agent learns the members' addresses from the servers, so it must have reached one since it started. |
| A tool | Its file lacks that id, or no server that knows a leader answers as that member at the file's address. `larch status` notes a file's address that failed. |

If an agent's connection leads to another server, or to one that doesn't follow the leader, the agent dials that name again every 2 to 4 s.
