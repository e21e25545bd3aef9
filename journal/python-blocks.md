# Python's blocks

`with db.atomic():` has to decide which calls are in it. 0.7.0 guessed, from stack frames, bytecode, a context variable and asyncio's private fields. Each fix added a guess, and fourteen scripts
still showed lost writes, stale reads, a stuck lock or a crash. In one, 50 committed orders left 6.

| Option | Verdict |
|---|---|
| Go on guessing | Nothing tells a task that a block started for its own work from a background one. |
| Only the handle's calls are in the block, as in FoundationDB | Simplest, but an old block would still run, with every write outside it. |
| **An open block takes its whole session, as with SQL drivers** | Old blocks on one thread or task work unchanged, and every doubtful call raises. The handle serves the rest. |

Another's write also fails the block, since nobody may look at its exception. We considered binding `db.set(...)` to the block where it is written, so that `gather` and `wait_for` would go on working.
That needs a wrapper on each method and a count of calls not yet run, which were among the old guesses. `gather(block.set(...))` is as short.

An asyncio block lets the loop take one turn before it frees the session. Otherwise a task that it had only just made would run after it, and its write would stand even if the block had failed.
A task may also wait before its first call. So it inherits its block in a context variable, and is refused for good if that fails, as in 0.7.0. A plain thread inherits nothing, and nothing tells it from any other.

## Generators

Without frames, nothing tells a generator's calls from its caller's, so both are in the block. If the generator is then dropped, Python swallows any exception. So the session remembers, and fails its next call
and its close, or prints at exit. The caller learns one call late. The script for this had asked for an error at the write itself, and now asks for both of those.

## Walks

A walk from outside a block was read a second time inside it, and compared. That missed a walk that had begun, and a generator that has raised looks empty, so a retry ordered penicillin against an allergy.
Now a block refuses such a walk at every step, and walks are classes whose failure is final. That costs 50 to 100 ns a node, beside about 450. A blocking walk waits for its first page, or it would show a later instant.

## A lock that times out

`db.lock(ref, 5)` returned `False`, and read its caller's bytecode to raise instead if a `with` followed.

| Option | What breaks |
|---|---|
| Always raise, and add `try_lock` | Every `if not db.lock(...)` |
| Always `False` | `with` raises `TypeError`, and not `LockTimeout`. |
| A false object that raises in `with` | Only `is False`, but silently: the program goes on without the lock. |
| **That, and until it has been tested the thread's next read or write raises** | `is False`, before it can touch data |

At first any next call raised. Our own tests showed that to be too strict, since they unlock before they look. Then only a write raised, which let a report read a half-edited chart.
Testing any one timeout serves for the thread, since `all(...)` stops at the first.

The bytecode also let a grant be given back if a signal's handler raised between `lock(**options)` and its `with`. Without it, 1 of 1,798 timed interrupts left a lock held.

| Option | Result |
|---|---|
| Free every grant that an exception drops | It also frees locks that a program means to keep. |
| Mark the grant as `lock` returns, until the interpreter has run a pending call, which follows the handlers | A plain call of Python code is followed by neither. So the mark stayed, and `(db.lock(a), 1 / 0)` freed the lock. |
| **The same, from a native wrapper, on the main thread** | Every native call is followed by both, so the mark lasts for just that window. We had thought that pending calls wait for a handler to end, but they run inside it. So the call puts itself off until the caller is running again. |

## Finalizers

Ending a scope set a context variable, even from the collector, and that crashes Python 3.11 if it interrupts another `set`. A deferred scope now sets one only as it opens, and prunes ended scopes then. A block does that too, and sets it again at any end but an abandonment.
A forked `multiprocessing` worker skips `atexit`, so it gets a finalizer. That runs before the worker joins its threads, so it waits for them first.

## The shortcut for lone reads

asyncio's loop used to wait up to 1 ms for a lone read that missed the cache. With the servers on the same machine that halved such a read: medians of 42 to 49 µs against 80 to 92, in five alternating rounds of 2,000.
But it turned itself off above 250 µs, which is any real network, and a miss that the agent answers brings its range along. So it saved 40 µs now and then, for four tuned constants and a stalled loop. It is gone.
