# After Ctrl-S, a frozen terminal was granted the chart and kept it

**Found by** the tester of M at terminals.

**How it showed.** A program wrote a line and waited in a `LOCK` of 2 s. Its user pressed Ctrl-S. When the holder unlocked at 5 s, the chart went to that terminal until Ctrl-Q.

**Cause.** The engine flushes the screen in a timer's handler. That blocked in the middle of the wait, so nothing cancelled the call.

**Fix.** [Sending the timeout](cancelled-lock-shuts-out-others.md) isn't enough: an untimed `LOCK`, or a long one, would still be granted, where a file passes over a blocked waiter.
So during such a wait the engine's output goes in small pieces, each after a look for room. With none, the call is taken back, with any grant, and made again after the handler.

**Tests.** `test_a_waiter_is_passed_over_while_its_screen_is_paused`.

**Cost.** A waiter whose screen blocks loses its place in the queue.

**Left.** A Ctrl-S in the microseconds between that look and the write still blocks with the call standing. Only its timeout then ends it.
