# `$ZTIMEOUT` and Ctrl-C didn't end a `LOCK` in a crowd

**Found by** the tester of long waits.

**How it showed.** Twelve clerks set `$ZTIMEOUT=2`, and waited for a held header. Five still waited after 15 s.

**Cause.** They waited in claims. The process stopped waiting for its claim, but nothing took that back, and its next call stood behind it.

**Fix.** They wait for [berths](../berths.md), by a lock call, which can be cancelled.

**Tests.** `LockWaits.ControlCEndsEveryWaitAtOnce` and `test_a_timer_ends_every_wait_in_a_crowd`.
