# A printer's line was lost, and its mark applied, if the job ended in an outage

**Found by** the tester of [the same for a stop](stop-drops-terminal-order.md).

**How it showed.** A job wrote a label to a terminal line and marked it. It was stopped or killed a second into an outage of 6.5 s. The mark applied, and nothing was printed.

**Cause.** The label was in the engine's own buffer, which the library can't see. The run held up the timer that flushes it, and a stop rewound it away.

**Fix.** That buffer is never full without that timer. So while a process has opened a terminal line, and an alarm is due within half a second, a write that is no scratch ends the run and is awaited.

**Tests.** `test_nor_does_an_end_in_an_outage_lose_it`. `test_nor_what_was_written_to_the_principal_one` is an expected failure.

**Cost.** A trip for each such write, in a job that is printing to a line.

**Left.** The principal terminal. Its timer is set after every prompt, so the same rule would await each write of most saves. An exact one needs the engine's buffer, and would still add a trip to each save that prints before its last write.
