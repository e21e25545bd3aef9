# In overload, each late turn doomed 32 others, and their tries made the next one late

**Found by** the story `Overload.AllSignOnAtOnce`, which fell to 9.0 sign-ons a second, for a bound of 10.8.

**How it showed.** For each sign-on that applied, about ten tries were refused at the header, and four were late. The other stories of overload passed on half their seeds or fewer.

**Cause.** A chain's window never fell below 32. On a full leader those turns queue for a good part of a second, so one soon misses the second that it read, and dooms the rest. The sign-on had probably been tipped over by [the rule that writes follow output](../writes-follow-output.md), which gives it one more commit. Switching off this release's changes to reads made no difference.

**Fix.** Doom narrows the window to the number of turns that came true since the last doom: at least 2, and at most 32. A slow line on idle machines gets many through, and so keeps its width.

Eight seeds of each story, in the simulator:

| Doom halves the window, down to | Sign-ons a second | Recover from starvation in 12 s | Pass at twice the peak |
|---|---|---:|---:|
| 32 | 6.6 to 9.0 | 4 | 3 |
| 8 | 8.5 to 9.8 | 4 | 5 |
| 3 | 12.6 to 13.5 | 5 | 6 |
| As many as came true, and 2 | 12.6 to 13.4 | 6 | 7 |
| Half as many | 13.1 to 13.7 | 5 | 7 |
| **As many as came true, at once** | 13.2 to 13.9 | 16 of 16 | 7 |

Halving was too slow, since each of several counters needed four dooms, a second apart. Of 16 seeds it recovered on 13, and narrowing at once recovers on all, in 5.2 to 9.8 s.

**What failed.** Repeating a doomed try's claim, and never cutting a turn at a second's end, together changed nothing that 16 seeds could show. Nor did making a claim with several counters wait for room at each narrow one, a slower growth, or a margin of up to 250 ms before a second's end. The leader's strain would be a more direct sign, but the simulator has none, so it was not tried.

**Tests.** `Chains.AreNarrowedToTheTurnsThatCameTrue`, and that story.

**Cost.** Of 340 stories of crowds, claims and the hospital, none fails and three changed, by under 3% or for the better. After a lone doom early in a line's life, its window must grow again from 2. It was not measured on real M.

**Open.** At twice the peak, one seed in eight still carries 35 actions a second, for a bound of 36.
