# A request that wrote nothing made transactions conflict

**Found by** the tester of the replicated core.

**How it showed.** The only session set a node while its first agent was frozen, and read it in a transaction. That agent then passed on its copy of the set, and the commit failed as `conflict`. A rival's write that failed as `limit` did the same.

**Cause.** The leader judged reads by the requests that it had logged, and took back only those that failed a test. Repeats, and writes that got `retry`, `expired` or `limit`, stayed rivals.

**Fix.** The state machine now reports the keys that it really writes (`state::Writes`), and only those refuse a commit. One that meets a write which is logged, but has not applied, waits at the gate until it has (`ReadChecks`). If it must wait a second time, further writes of its reads wait behind it, so that a stream of failing writes can't starve it. That replaces a test by value, which let a conditional write of the same value pass.

A late copy no longer ends its session's claim. `RecentValues`, which can refuse a right guess, now serves only runs. Runs are still refused at once by a logged write, since they are rewound unseen.

**Tests.** `test_a_late_copy_of_its_own_sessions_write_is_no_rival`, `test_a_write_that_did_not_apply_is_no_rival`, and the stories in `rivals_test.cpp`. The simulator's `ConflictWatch` now demands a rival for every conflict of every seed.

**Cost.** A loser can hear of its conflict up to one commit later. Each server indexes every write that it applies, in up to about 100 MB, which only the leader did. The leader indexes it twice.

**Not done.** To skip a copy because its request is already logged would lose updates, as the first may get `retry` and the second write. So would taking writes back by session and number, which the copies share.
