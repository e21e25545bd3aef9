# A commit in an alarm's last microsecond stopped all of a process's timers

**Found by** a tester who compared the library with `setitimer(2)`.

**How it showed.** After some thousand aimed tries, `$ZTIMEOUT` never rang, and nor did any later timeout.

**Cause.** A run's end sets the alarm that it had put off. It rounded the time left down to microseconds, and zero switches an alarm off. GT.M sets no alarm while it believes that one is set.

**Fix.** It rounds up. The library's other timers take nanoseconds, and never zero.

**Tests.** `test_a_commit_in_an_alarms_last_microsecond_leaves_it_set`. It only aims at that microsecond, so on a busy machine it can pass without the fix.
