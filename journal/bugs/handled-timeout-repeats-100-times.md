# A lock's timeout that the function handled was waited out at every try

**Found by** the tester of the later fixes.

**How it showed.** A function read a busy node, and returned "busy" when its lock timed out. Every commit met a conflict.

**Cause.** [The check before the wait](lock-timeout-repeats-100-times.md) counted only for a function that raised. A commit judged the reads again.

**Fix.** A try with no writes or conditions takes effect at that check, unless it has since read, held or been granted anything, or had a walk open.

For any other try, what earlier tries have waited counts towards the same lock's timeout (`LockWaits`). So the next try only looks whether the lock is free, which doesn't pause its claim. If the lock differs in each try, the fourth that waits in vain and loses ends as `lock_timeout`, once the waits add up to 2 s. That replaces [a rule](lock-timeout-repeats-100-times.md) by which any fourth try that raised could get a timeout which it had handled, in place of its own error.

**Not taken.** A claim that lasted through the wait would hold up the lock's holder, who may need to write before it unlocks.

**Tests.** `test_a_try_that_only_read_before_its_timeout_commits_as_of_then`, and the three after it. They replace an expected failure whose rival wrote inside the function, and so waited out every claim. Only an error could have passed that.

**Cost.** What a try that only read returns was true before its wait, and may be that much older. A later try's lock call can time out at once.
