# An interrupt or a freeze gave a bare `TSTART` `TRESTNOT`

**Found by** the tester who checked the record of clients' calls.

**How it showed.** 76 times under load, each beside a job interrupt or a frozen client, in transactions with no input or output.

**Cause.** Any signal in a wait for the cluster ended the checkpoint, `SIGCONT` too, so the next conflict showed. A file raises that error too, but its transactions last microseconds. An interrupt that came just before the `TSTART` was also served inside it.

**Fix.** In a bare `TSTART`, those two signals wait for the commit as held output does. An interrupt waits for at most 5 s.

**Tests.** `test_an_interrupt_or_a_freeze_in_a_wait_shows_no_conflict_to_a_bare_tstart`.

**Cost.** `MUPIP INTRPT` can be served that much later.
