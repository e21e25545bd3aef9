# Python's `lock` raises at its timeout

**Problem.** `db.lock(ref, timeout=5)` returned a false value when its time ran out. A program that didn't test it, or tested it with `is False`, wrote under another session's lock.
A guard then tried to fail that program's next call. It had to guess which task depended on the result, and each guess made the next bug:
[the first](bugs/aio-lock-timeout-passes.md), [a helper task](bugs/aio-timeout-passes-for-grant.md), [a bystander](bugs/aio-timeout-hits-other-task.md), and [a dropped result](bugs/dropped-timeout-fails-all-later-tasks.md).
By 0.9.0 it had 171 lines, replaced the loop's task factory, and searched tasks' results through the garbage collector. A result that went through a queue still passed it.

| Option | Why, or why not |
|---|---|
| Follow the value further | A value can go anywhere, so no such guard is complete. |
| Fail every call of the session until the result is tested | It was tried first, and failed other tasks' requests. |
| Only add `try_lock`, and leave `lock` | Old programs keep running, and keep the bug. |
| **`lock` raises, and `try_lock` returns a real boolean** | Chosen. An exception can't be mistaken for a grant, and `is False` means what it says. The blocking `node.lock` already raised. |

**Cost.** A program that wrote `if not db.lock(ref, timeout)` now gets `LockTimeout` there, and holds and writes nothing. It must say `try_lock`.

Two things would have brought the same bug back by another door:

- `if db.try_lock(...)` without `await` is a true coroutine. So the asyncio call has no truth value, as `lock`'s hasn't.
- A boolean can't carry `after_expiry`, and an unlock would end that warning unheard. So `try_lock` hands it on to the next holder.
  The first try only left the answer unread. That keeps a warning across a close, but not across an unlock, and the test showed it.
