# Thousands of M processes that sign on at once wait for over a minute

**Found by** [the runs on many machines](../machines-0.8.0.md), as K18.

**How it showed.** The last of 6,000 took 19 to 91 s, with up to 2,450 lock calls waiting.

**What I tried.** 6,000 processes on four agents, 2 ms from three servers, each added a record under one header's lock. All shared 26 cores, which other work already filled. Each row is one run.

| Processors | Signed on | Longest with none | Longest unrelated save |
|---|---|---|---|
| Shared equally | 1,183 in 122 s | 10.6 s | 9.5 s |
| The same, beside more work | 16 in 41 s | 38 s | 32 s |
| The M processes at `nice` 15 | 5,192 in 82 s | 4.0 s, at the start | 4.7 s |

No process got an error, and no number was given twice.

**Cause.** Two things. In the second run each agent got 7% of a core, and spent 90% of its time waiting for one, among hundreds of runnable M threads. Those used five cores just to wait: each looks for signals ten times a second, and asks again when its `LOCK` times out.
And one lock serves one holder at a time. In the third run that was about 75 a second, and the queue drained steadily. Lock calls wait in such numbers because a name that is once held for 300 ms [sends all its runs to the queue](lock-timeout-starts-after-queue.md). That is no loss: of 1,500 processes, 247 signed on in 32 s with runs, and 134 without, side by side.

**Fix.** In part, beside [the holder's](k18-holder-waits-behind-its-waiters.md). After 2 s a lock wait sleeps on a semaphore, which any signal or its answer posts. It still looks twice a second, to notice an outage. The crowd was not run again.

**Tests.** `test_a_long_wait_seldom_wakes_and_still_serves_an_interrupt_and_its_grant` counts the looks. The rest can have no expected failure. Every waiter is served in its turn, with the right answer, and how long thousands of turns take is only a matter of speed.

**Cost.** A wait notices an outage up to 0.4 s later.
