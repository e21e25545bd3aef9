# A clerk at a polled prompt held up writers

**Found by** the tester of the long turns of slow M transactions, which had caused it.

**How it showed.** A restarted transaction looped on `READ *key:1`, and another's `SET` waited 10 s.

**Cause.** Each `READ` gave the turn 1.5 s anew.

**Fix.** The first look for input from anything but a file, or a fork, leaves the turn at most 1.5 s. See `long_turn.cpp`.

**Tests.** `test_no_writer_waits_for_a_try_that_waits_for_the_outside`.

**Cost.** A slow transaction that runs `ZSYSTEM` or `JOB` gets no long turn after it, and beside a steady writer may end with `LIMIT`.
