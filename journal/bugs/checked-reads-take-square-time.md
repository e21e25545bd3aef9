# An awaited transaction's time grew with the square of its reads

**Found by** the tester of the changes to M's transactions and terminals, which had caused it.

**How it showed.** 8,000 scattered reads beside a writer of other nodes didn't end in 30 s. On 0.8.0 they took 1.2 s.

**Cause.** Each uncached read sent all the earlier ones to be checked.

**Fix.** Beyond 256 reads, most checks send only the new read, dated at the try's instant. While those went through the log, that case still took 21 to over 30 s. Now the leader answers them from memory, as it does claims. It then took 15 s, once, at a load of 90 on 32 cores.

**Tests.** `test_a_long_try_checks_new_reads_without_the_log_and_still_sees_one_instant`. `test_a_lost_try_that_cannot_restart_may_read_what_has_not_changed` shows that such a check is right.

**Cost.** Each uncached read still takes a second round trip. Checking in batches would be far quicker, but would let an error act on torn reads again.
