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
