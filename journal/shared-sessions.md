# Threads and tasks that share a session exclude each other

**Problem.** A lock was its session's, and the client counted a repeat by itself. A web service usually has one client. With 100 asyncio tasks that each added one to a counter under its lock,
all 100 succeeded, and the counter ended at 1 or 2. The manual's last section said to give each task a session, and nothing enforced that.

| Option | Why, or why not |
|---|---|
| The second raises | It is safe, and about 30 lines. But the service then fails under just the load that the lock was written for. A failed lock also aborts every call behind it, so the *holder's* writes would fail halfway. |
| The second waits in the session's queue | The holder's unlock is behind it, for ever. |
| A mutex in each language | Three copies, none of which knows what a rollback, a deferred unlock or a timeout has done to the session's locks. |
| A hidden session for each thread | It breaks the one order that a session promises, and ids, leases and closes multiply. |
| Child tasks inherit their starter's locks | A starter that goes on beside its child is two holders. Whether it will is a guess. |
| **The queue knows each call's holder, and a call that meets another's lock steps aside into a line** | Chosen. It is written once, under all three languages, and reads the same table that already counts covered locks. |

**Invariant.** No lock is granted or sent while another holder of the session has one that conflicts. `Session::take_front` checks it at every grant.

## What it took

- **Order.** A program may send a lock, writes and an unlock without waiting. If the lock stepped aside, the writes would pass it. So a call stays in the line only while its holder makes no other.
  The next one puts it back in the queue, where it fails as `deadlock` unless the lock is free, and aborts what follows. The same goes for a timeout that its holder has not read.
- **No needless aborts.** A timeout or a cancellation in the line aborts nobody else, since nothing of its holder's is behind it.
- **Whose it is.** In asyncio, a lock is the task's that awaits the call. `wait_for` runs it as a task of its own, and then it is its maker's. The first version always took the maker, and a tester handed 100 calls to 100 tasks, which all got in. Under `gather` it may have writes behind it in yet other tasks, so there it can't wait.
  Threads get fresh numbers, as the system gives a dead thread's id to the next.
  Python keeps that number in the context, since 100 calls of `to_thread(db.lock)` on a few pooled threads counted as nested, and their counter ended at 32.
- **Anybody may unlock** a bare lock, as with `threading.Lock`, so programs that hand a lock on keep working. If a third thread unlocks for one of two sharers, the rest counts as nobody's, and so keeps everybody out.
- **An unlock pairs with its own holder's failure.** An unlock behind a failed lock call of that name is aborted with it. The same tester had one thread's failure abort another's true unlock, which left the lock stuck.
- **A holder that awaits its own child** can't be seen. So a wait with no timeout ends at the session's, as `unavailable`. It is not `lock_timeout`, since C++ returns that as a value, which a call with no timeout never tests.
- An M process is one holder, whichever thread calls in. So is an `AsyncClient`'s session.

**Cost.** A program that nested a lock in another thread than its holder's now waits, or raises. While anybody is in the line, cached reads take the client's mutex.

[Whose unlock it is, and waits for other sessions](holders.md) came later.
