# A ring through queue order, or a deadlock, was told as `limit`

**Found by** the tester of [the ration for calls that pass waiters](readers-pass-every-list.md), which brought it.

**How it showed.** A session shared one chart, two lists waited for 520 charts, and a reader queued behind them. The first session's call for `^PAT` failed with `limit`, or timed out, though nobody else held a lock.

**Cause.** The limit on names passed was tested before the searches for cycles, which decide whether the call yields at all.

**Fix.** `LockTable::refusal_to_yield` tests it last, when the call is about to queue behind another wait. The limit counts a name once for each list, since that is the work, and the docs now say so.

**Tests.** `PastTheLimit.*`, which all failed before. `ReadersPastLists.ArePutOffAlsoIfTheyAreRefused` shows that refused calls pay the ration.

**Cost.** A call past the limit now makes the searches for cycles before it is refused. They walk the queues up to four more times, which is charged in advance.
