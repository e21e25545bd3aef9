# Callbacks can run on destroyed statics if an exit takes over 5 s

**Found by** reasoning, when [the hold on callbacks](../language-bindings.md#exiting-with-callbacks-unanswered) was built.

**How it shows.** `exit_check slow` and `exit_check join` abort. `test_no_callback_runs_however_long_the_exit_takes` is their expected failure.

**Tried.** After the 5 s, callbacks were let go only while `/proc/self/task/*/syscall` showed the exiting thread in a futex wait with no timeout.

| `exit_check` | A static's destructor | With the hold of 5 s | With the look into `/proc` |
|---|---|---|---|
| `slow` | sleeps for 9 s | aborts | passes |
| `join` | joins a thread that takes 9 s | aborts | aborts |
| `flush` | waits for a callback on a future | passes | passes |
| `sleep` | sleeps until a callback has run | passes | hangs |

It mends one program, and hangs another that 0.6.0's manual allows, while that one's sessions keep their locks. So it was not kept.

**No rule serves every program.** Suppose that the library lets a callback go after a destructor has slept for a time T, as it must for `sleep` to end. Take the same program, but with a destructor that first destroys what the callback uses, and then sleeps in the same way for longer than T.
Until T both make the same calls to the library and the kernel. They differ only in the program's own memory, whose meaning the library can't know. So it lets the callback go in the second too.
For such a pair one of the two promises must give way, and the released one is kept.

**Tried next.** The tester of the fixes to `AsyncClient` noted another rule. From the `thread_local` hook, deliver the pending callbacks for a second, before any destructor runs. Afterwards run only those that the exiting thread submits.
Built, it passed all four programs of the table. But it hung `exit_check pool`, whose destructor joins a thread that waits for a callback, and which passes with the hold of 5 s, as 0.6.0's manual promises.
It would also run callbacks just after `main`'s locals have gone, where the manual says that none starts. So it was not kept. `test_a_statics_destructor_may_join_a_thread_that_waits_for_a_callback` guards that program.

**Fixed** by [that last rule, amended](../client-loop.md#exits): any thread's later callbacks run, and none of a session that was let go. All five programs pass.
