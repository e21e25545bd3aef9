# A timed `LOCK` that found the name held after its berth spun

**Found by** the tester of [berths](../berths.md), which had caused it. It was never released.

**How it showed.** The first of four waiters kept the lock after all. The others' `LOCK:4` took up to 14 s, and a fifth of a core each.

**Cause.** A timed `LOCK` that has ended a run is attempted again, to begin its timeout. It still had its berth, so that attempt began another run, and it never came to wait. The only story of this had no timeouts.

**Fix.** Each berth gets one run, and a timeout that is running is not begun again.

**Test.** `LockWaits.AndTheOthersThenTimeOutOnTimeInTheQueue`.
