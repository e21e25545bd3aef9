# With no agent, a read ignored `$ZTIMEOUT`

**Found by** the reader of other systems' public bug reports. It still waited 30 s after a watchdog of 2 s.

**Cause.** Only a lock wait looked for an event.

**Fix.** A read that has waited for 10 s ends as `CANCELLED` if one is pending. Not sooner, since a failover is to raise no error. An update still waits, as it may have applied.

**Test.** `test_ztimeout_ends_a_read_once_the_agent_has_been_away_for_a_lease`.
