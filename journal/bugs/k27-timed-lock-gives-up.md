# A timed M `LOCK` raised `CANCELLED` in an outage

**Found by** the check of the promises, as K27.

**How it showed.** After 10 s without the cluster, a program got an error that no file gives, though a failover is promised to be only a delay.

**Cause.** By design: the timeout had passed, and `$TEST=0` would have said that somebody has the name.

**Fix.** It waits, as every other call does, and then gets the cluster's answer. A job interrupt is served meanwhile, and the command then asks again, even after its timeout. This replaces [the earlier fix](timed-lock-gives-up-early.md).

**Tests.** `test_a_long_outage_only_delays_a_timed_lock` and `test_a_lock_serves_interrupts_in_an_outage_and_goes_on_waiting`. Those of a late grant now end their wait by `$ZTIMEOUT`.

**Cost.** A program that must give up in an outage needs `$ZTIMEOUT`.
