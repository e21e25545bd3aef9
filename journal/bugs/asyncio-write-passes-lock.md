# A write overtook a session's second lock call

**Found by** the tester of the native clients.

**How it showed.** `gather(lock(A), lock(B), set(...))` stored the set though `B` timed out.

**Cause.** Python let one lock call into the queue at a time, because the library could cancel only the earliest.

**Fix.** `larch_cancel` names its call, so every lock call is queued when it is made. One that was never sent is answered at once, since it
may be behind an endless wait. A task doesn't look at its lock's result until the loop has had a turn. The blocking session lost its mutex
too, which a forked child could inherit locked.

**Test.** `test_a_write_that_is_gathered_behind_a_second_lock_is_aborted` and the two after it, in `tests/process/clients/test_order.py`.

**Cost.** A lock call behind another thread's or task's failed one now raises `Aborted`, as any other call there does.

**Left open.** A grant that is cancelled before its task runs passes on a dead holder's warning only if no other call is queued. A second
lock call now counts as such a call.
