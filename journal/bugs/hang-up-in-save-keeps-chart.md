# A hang-up or Ctrl-C during a save didn't end the wait that followed

**Found by** the tester of M at terminals.

**How it showed.** The terminal hung up while a `SET` waited for an agent's restart. The `HANG 600` on the same line then ran to its end, with the chart locked.

**Cause.** The engine looks for an event only when a signal breaks its wait. The library sent one only for job interrupts and `$ZTIMEOUT`.

**Fix.** It does so for any pending event.

**Tests.** `test_an_event_in_a_save_ends_the_wait_that_follows`.

**Cost.** None.
