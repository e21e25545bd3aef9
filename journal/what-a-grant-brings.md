# A grant brings what its holders read

**Problem.** A header lock with three reads and two sets inside turned about 30 times a second on 300 machines, where its writes allow 130. The
agent guessed that a holder reads the node that it locked, and borrowed that ([hot-lock.md](hot-lock.md)). FileMan also asks for the file's last
record and tests the next number. Each of those cost the whole queue a round trip, and a fill that they caused cost the next holder a recall.

## Options

| Option | Why not, or why |
|---|---|
| More guesses in the agent: the locked node's siblings, the file's tail | They fit FileMan and nothing else. |
| Each agent learns from its own sessions | With 300 agents, what one last saw of "the next record" is 300 records old. |
| Values without a lease, valid because of the lock | Locks are advisory, so a write without the lock would make a read stale. |
| Lease a window of a few KiB around each earlier read | The last holder is still filling in its record just there, so each of its writes would recall the window. |
| **The leader learns each lock's reads, and leases exactly the keys that they touch** | It sees every turn, and exact spans meet almost no other write. |

None of the first four was built. Reads that hit are invisible to the leader, so the agent reports a turn's reads in the unlock's packet. For the
same reason a brought range is never copied into the client.

Only one rule predicts: a read that moved along one subscript goes on to the next sibling. Everything else is replayed as it was, through a reader that notes what
it looked at. `$ORDER` backwards then finds the new last record by itself.

## What it gains

In the simulator, whose time is exact, a trip being one awaited set (`test_sim --gtest_filter='*HeaderLock*'`):

| Trips in a turn | Nothing brought | Brought, nothing reserved | Brought |
|---|---:|---:|---:|
| Three reads and two sets, 3 waiters | 4.24 | 2.98 | 2.96 |
| The same, 300 waiters on 100 agents | 3.59 | 2.93 | 2.93 |
| The same with 3 waiters, beside 10 viewers of the file | 4.89 | 4.27 | 2.98 |
| FileMan's way, with an inner lock that waits for its commit; 40 sessions | 5.77 | 4.71 | 4.66 |
| The same, 300 sessions | 5.73 | 4.78 | 4.68 |
| 26 deferred sets, 3 waiters | 3.20 | 1.85 | 1.88 |
| 3 deferred sets, 300 waiters | 2.48 | 1.81 | 1.81 |

The first two columns are from scratch switches, and the first has no borrowed value either. *Reserving* keeps the keys that holders write out of other agents' fetches while anybody
waits. It looked useless until the scenario had viewers. Reserving only the keys last written then gave 3.76, since each new record has a new key. Reserving the whole gap that it went into gave 2.98.

Once uncontended locks were answered from escrow, FileMan's way fell to 4.13 and 4.15.

On real processes, `larch bench add` ran through eight agents 2 ms from the servers, before and after in turn, six times. The machine was busy (load 26 to 65), and the trip that was
measured in the same run ranged from 2.8 to 10.7 ms, so these are rough. "After" also has the later work on escrow.

| Trips in a turn | Before | After | After, deferred |
|---|---|---|---|
| 3 waiters | 2.9, 3.8, 4.4, 4.7, 5.0, 3.3 | 2.9, 2.6, 3.0, 2.8, 3.4, 2.6 | 1.8, 1.6, 2.0, 1.9, 1.8, 1.0 |
| 300 waiters | 2.9, 3.3, 2.6, 2.7, 3.1, 2.7 | 2.8, 2.4, 3.0, 2.7, 3.1, 2.3 | 1.6, 1.1, 2.0, 1.8, 1.7, 1.3 |

The calmest pair was 78 against 126 turns a second with 3 waiters. With 300 waiters on only eight agents there was no gain. I suspect that the lock then mostly stays on one agent, whose own cache answers.

From GT.M, `bench/gtm_adds.py` made 25, 54, 66, 70, 36 and 33 adds a second with 40 processes, and 22, 77, 85, 62, 30 and 21 with 300, in the same rounds. That noise is too great to say whether the rate falls.

## What went wrong

- The first version passed the order of arrival down a line for each name, with a session in one line at most. FileMan's inner lock on the new record took the holder
  out of the header's line. The order turned out to be needless: reading at the grant costs one hop to a reading thread.
- When the cache began to keep records at any depth, a turn went from 2.9 to 4.4 trips. The agent took a small file for one record and fetched all of it with the lock,
  which replaced the brought ranges. The leader now declines that fetch for a waiter at a lock whose reads it knows.
- An agent at first refused a brought range that overlapped any lasting one, to protect dictionaries. Pieces with holes overlap without answering, so it now refuses only what it holds whole.

## What it costs

The leader sends one more packet a turn, as the borrowed value did, and reads for about 0.1 ms before the grant can be used. A lock needs three or four turns
before it brings anything, where the guess worked from the first. A program that locks a different node each time and reads only that node now pays one round trip, which the guess saved.

The planted bugs `bring_past_writes` and `keep_returned_range` are each caught within ten seeds.

## After runs

M programs now rarely await a lock, so I counted whether the habits could go. A scratch switch made the leader ignore the agents' reports. Native clients and M without runs make these same calls.

| Simulated trips in a turn, and reads that waited in 100 turns | With habits | Without |
|---|---:|---:|
| Three reads and two sets, 3 waiters | 2.95, 0 | 5.07, 200 |
| The same, 300 waiters | 3.00, 0 | 4.28, 145 |
| With 3 waiters, beside 10 viewers | 3.04, 0 | 5.22, 200 |
| FileMan's way, 40 sessions | 4.16, 0 | 6.09, 213 |
| The same, 300 sessions | 4.07, 4 | 5.88, 204 |
| 26 deferred sets, 3 waiters | 1.86, 0 | 4.05, 200 |
| 3 deferred sets, 300 waiters | 1.82, 0 | 3.25, 145 |

On real processes, in one run of `larch bench add --sessions 4` through four agents, the leader answered 8 reads and sent 4 recalls in 236 turns. Without habits it was 586 and 175, in 172 turns.
So they save 1.3 to 2.2 trips a turn, and they stay.
