# An M process died when a preloaded library shifted its clock

**Found by** the fault rig's `pause_agent`, once runs were the default.

**How it showed.** After the first pause, that machine's M processes died without a word, of a full stack.

**Cause.** The rig sets back what `clock_gettime` says, but not the kernel's timers. The watchdog's timer was absolute, so it was always due, and its handler set it again from within itself.
A real pause shifts both alike. Other tools that fake the time need not.

**Fix.** The timer is relative.

**Test.** `test_machines_whose_boot_clock_misses_a_pause_serve_nothing_stale`.

**Cost.** One more reading of the clock whenever the timer is set.
