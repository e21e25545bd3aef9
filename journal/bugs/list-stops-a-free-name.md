# A waiting list stopped lockers of a name that nobody held

**Found by** the tester of [the fix for lists](list-starves-behind-hand-over-hand.md), which had caused it. It was never released.

**How it showed.** One job went hand over hand between `^A(1)` and `^B(1)` without end, and a report waited for `(^A,^B,^C)`. A lock on `^C(7)` stalled for 1.5, 2.5, 4.5 and 8.5 s, and once passed its timeout of 5 s. On 0.8.0 it waited 0.3 s.

**Cause.** The list couldn't tell an endless chain from a long one, so it tried four times, each for twice as long.

**Fix.** The referee watches one holder that outlasted a try. The next try is longer only once that holder has let go of all the list's names. A holder may lock again between two looks, so each lock notes how many its session had then. If it still has that many older ones, none of them was in the way. None of this is replicated.

**Weighed.** It would be simpler to ask whether the session has held nothing at all, but every M process holds its job number for life. To stop only the names that the chain uses would need a new rule of the state.

**What failed.** At first I compared that count with all its other locks. A tester showed that one more lock elsewhere then looked like a letting go, and brought the long stops back.

**Tests.** `HandOverHand.*`.

**Cost.** A list behind chains that do end gets its turn a little later.

**What stands.** Chains that end still earn those four tries, which fail if the chains are over 8 s long. `HandOverHand.AListOutwaitsLongWalksToo` is an expected failure. A wait has no more such tries, so a tester showed that it can then starve behind shorter chains too. To go on would stop others for 8 s again and again.
