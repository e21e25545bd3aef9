# A write takes effect when it is logged

**Problem.** A run that lost its first try was handed a value that was logged, but not yet committed. It read the clock, and committed. 69 ms later by that clock, another program read the old value.
A script showed it by stalling the followers for 120 ms, and a busy machine had shown it with no stall. Transactions did the same, since they are parts of runs.

The two halves of the leader disagreed on when a write happens. A claim, and [the test of a run's clock](runs-and-claims.md#the-clock), took it to happen when it is logged.
A plain read took it to happen when it applies, unless escrow had given a receipt, or the reader held a claim.

| Option | A contended save pays | Why, or why not |
|---|---|---|
| Hand on only what has applied | A commit in each turn, where it now pays a round trip | Not built. A guess from a cache or a forecast is dated in the same way, so the bug would stay. |
| Date a guess by what has applied | A lost try for each run that reads the clock behind another | Not built. Nearly every save reads the clock. |
| Hold back only reads of what was handed on | Nothing | It is a third special case, and misses those other guesses. |
| **Every read waits for the logged writes that it touches** | Nothing | Chosen. It replaces both special cases. Caches and stewards already give a key up before its write is logged. |

A value that is handed on can still be lost, but so is the run that used it, and that has shown nobody anything.

## The second case

Where turns overlap, a run starts on a *forecast* of a write that isn't even logged. The leader excused that if the earlier run had read no later time. But it might be logged after the later run's second had ended,
and a reader in the new second then saw the old value. The simulator's new check shows that by itself, with the first fix in place.

Now a run says for how long from the start of its turn its readings stayed true, less 2% for drift, and the excuse ends then. Comparing the leader's time of day was the first idea. It needs no new field, but a clinic whose clock is slow would never overlap.

## Cost

In the simulator's `BusyFile` and `WatchedFile`, with 32 sessions on one header, and 2 ms between machines. Each row is 300 saves.

| Saves | Before | After |
|---|---|---|
| With no clock | 2,889 a second, 300 commits | The same |
| With `$HOROLOG`, within one second | 2,756, 300 commits | The same |
| With `$ZUT` | 375, 300 commits | The same |
| At half load | p99 12.3 ms, 310 commits | 11.8 ms, 315 commits |
| With a clock that ticks every 2 ms, which no program has | 1,207, 348 commits | 371, 396 commits |

So a contended save takes no more trips. With ticks of 10 ms, about two saves at each tick took another try. That suggests two in each second for `$HOROLOG`, but a run across several seconds was too slow to simulate.

An uncached read that touches a write in flight waits for its commit, which is under a trip. It already did while any receipt was outstanding. It also no longer [conflicts with a write that it saw](bugs/walk-conflicts-with-write-that-it-saw.md).

**Checked by** `History::check_guess`, in every seed, and the planted bugs `read_past_logged_write` and `reading_lasts_for_ever`.

**Routines.** Loading one shows no time, so a run could do that on a forecast with no such limit. Now a run that has guessed anything ends before it reads a routine. The planted bug `routine_ignores_assumptions` is the old behaviour.
