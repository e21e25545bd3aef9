# Of two events in one wait, one was lost

**Found by** the tester of M at terminals.

**How it showed.** While a save waited, a user pressed Ctrl-C and then hung up. The program never heard of the hang-up, and kept its chart. Another's Ctrl-C was lost to a `$ZTIMEOUT`, and the cancelled order was filed.

**Cause.** The engine has room for one pending event, and can't serve it during a wait for the cluster.

**Fix.** `HeldEvents` holds each signal that would post another, and sends them again one at a time, in their order. An alarm counts from when `$ZTIMEOUT` was due.
Sent as soon as the first was served, the second would come at the first line of that one's trap, and end it. So each keeps its distance from the one before, up to a second.
A held alarm stops all the engine's timers. So it is let through after about 2 s in a wait that heeds no event, and may then replace the first, as on a file.

**Tests.** `test_events_in_one_wait_each_run_the_whole_trap_in_order`.

**Cost.** A second event, and any timer behind a held alarm, can be up to a second later than the first's service.

**What I guessed wrongly.** That holding the alarm holds the timer. The engine also runs overdue timers whenever it cancels another, such as the screen's flush. So its monotonic clock now stays short of a held alarm while an event is pending. And a postponed Ctrl-C could run inside the alarm's own handler, before that had posted its event.

**Left.** If the terminal has hung up with output still unflushed, the engine raises `TERMWRITE` in place of the first event. The trap still runs for each.
