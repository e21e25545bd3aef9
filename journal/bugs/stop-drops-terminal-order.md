# A stop threw away a terminal's line, though the mark after it applied

**Found by** a tester of M's runs.

**How it showed.** A job wrote a label to a printer's line and marked it as sent. `MUPIP STOP` came in that commit, which took 0.3 s. The printer got nothing.

**Cause.** A stop gave up every wait after 10 ms. The run was rewound, which emptied the engine's own buffer for that terminal, and its commit went on to apply.

**Fix.** A stop waits for a write's outcome, for the 5 s that it used to wait for its session's close. So only an outage makes an outcome unknown, as the manual says.

**Tests.** `test_a_stop_in_a_slow_commit_keeps_what_was_written_to_a_terminal`.
