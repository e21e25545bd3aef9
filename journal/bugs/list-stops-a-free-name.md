# A waiting list stops lockers of a name that nobody holds

**Open.** **Found by** the tester of [the fix for lists](list-starves-behind-hand-over-hand.md), of which it is a cost.

**How it showed.** One job went hand over hand between `^A(1)` and `^B(1)` without end, and a report waited for `(^A,^B,^C)`. A lock on `^C(7)` stalled for 1.5, 2.5, 4.5 and 8.5 s, and once passed its timeout of 5 s. On 0.8.0 it waited 0.3 s.

**Cause.** The list can't tell an endless chain from a long one, so it tries four times, each for twice as long.

**Fix and test.** None. Without those tries the list starves behind chains of 3 s.
