# A transaction's `LOCK` of 1 s waited for 6

**Found by** the tester of [the fix of crowded transactions](k17-transactions-crowd-out.md), which had caused it. It was never released.

**How it showed.** A later `LOCK` in that transaction had no timeout, and had once found its name busy.

**Cause.** The wait ahead of `TSTART` was for both names, but as long as the later one allowed.

**Fix.** It goes by the shortest timeout among its names.

**Tests.** `test_an_outer_lock_keeps_its_timeout_though_an_inner_one_has_none`.

**Cost.** Such a transaction falls back to awaited calls sooner.
