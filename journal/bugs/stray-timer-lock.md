# A stray timer let an untimed `LOCK` through

**Found by** the reader of other systems' public bug reports. After a timed `READ` had raised `BADCHAR`, the next `LOCK` returned without its lock.

**Cause.** All of GT.M's timeouts set one flag, and some errors leave their timer running. The protocol doesn't say whether a `LOCK` has a timeout.

**Fix.** With [the hooks](nested-lock-drops-names.md), the library sees the command's own timeout. While one without runs, it ignores the flag, and clears it after each signal. That covers local names and the port too. A timed `LOCK` can still time out early, as on a file.

**Test.** `test_a_timer_that_a_read_left_running_ends_no_untimed_lock`.
