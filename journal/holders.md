# Every lock call, count and unlock carries its holder

**Problem.** [Threads that share a session](shared-sessions.md) excluded each other, but testers gave one lock two holders in three ways: a stray unlock, two pipelines whose unlocks changed places, and a pool's jobs.
One thread's wait of 5 s for another session also held up 200 others, and then aborted them all. Each time, a call was matched to whatever the *session* had.

**Rule.** A call touches another holder's count or failure only if its holder has none of its own. A blocking lock call aborts nobody else.

## Whose count an unlock frees

| Option | Verdict |
|---|---|
| Only its own | It strands a lock that was handed on, which the manual allows. |
| A bare repeat waits, as if by another holder | It deadlocks counted locks. |
| Also refuse a second unlock of one's own lock | Dropped. A thread that used a name once and is later handed it looks the same, and our own C test does that before `unlock_all`. |
| **Its own unread failure, its own count, another's unread failure, another's bare count** | Chosen. The last two are for a pipeline or a lock that moves between threads. Neither is open to a holder that asked for the name in vain. |

- That last unlock fails as `invalid` and doesn't just do nothing, in case the lock really was handed on. A second try then frees it.
- Nobody says when a task has gone, so the last 16,384 refusals or more are kept. At first one never aged, and a lock that was handed on days later stayed locked. Now the holder's next grant ends it, unless another holder has the name then.
- We meant to delete the counts that are nobody's. They stay, among bare counts: if a third thread unlocks for one of two readers and we guess wrongly, the one that has left could write under the other.
- `unlock_all` used to free everybody's. Now a holder with locks frees only those, since `finally: unlock_all()` in each request is the likelier use. To free also those of holders that have ended would suit both uses, but only threads tell of their end.
- Python's `lock()` returns before `with` begins, so `__enter__` marks the count as a scope's. That costs one more turn at the client's mutex. We took the gap for a narrow one, but an `unlock_all` that is queued behind the lock falls into it every time. So `__enter__` locks again if the count has gone.
- The standard library's pools give a job no context, so its frame is found on the stack. Only lock calls and unlocks off the main thread look.

## Waiting for another session

The protocol allows nothing behind a lock call, so the wait must leave the cluster's queue before any other call can go.

| Option | Verdict |
|---|---|
| A second, hidden session | The lock would be that session's, and the writes under it this one's. |
| Withdraw at once, and ask again at once | Each call of a busy thread would pay for a cancel, and the wait would never reach the front of a queue. |
| Longer stays as the wait grows older | After ten minutes, every other call waits for the longest. |
| **Stays of 20, 40, 20, 80 ms and so on, as on a ruler, up to 1.28 s, with up to 100 ms of rest between** | Built in c8abf3b3, and undone. Several waiters divide both. The 200 saves took 0.3 s on a full machine, and none failed. |

A tester broke that within half an hour, in four ways. A queue of 0.7 s was never got through in a timeout of 5 s. An outage used up the timeout, which now ran by the client's clock. And an *awaited* call can't be told from a guard:
in `gather(take(chart), db.set(...))`, or after one `larch_poll`, the write passed its lock. The old bug was only a stall. A real fix has the cluster keep a withdrawn waiter's place and time, and lets only blocking calls make way.

What stays is that a blocking call's failure aborts nobody. No other thread can know that it has been made, so none can count on coming behind it.

## The line

Each turn used to test every waiter, so 80,000 tasks froze the process for 29 to 51 s. Now a waiter is parked at one thing in its way: the last earlier waiter for a name, or a held name.
A freed name wakes one waiter, which wakes the next as it moves on. What remains is Python's own time to start the tasks, more than half of it in the collector.

**Left.** A C or C++ pool's next job looks exactly like a counted repeat, and a doubled unlock like that of a lock that was handed on.
A wait for another session still holds up the others.
