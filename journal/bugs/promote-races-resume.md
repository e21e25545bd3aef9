# Two sites served if `promote` and `site resume` ran at once

**Found by** the developer of [the withdrawal](resume-races-the-heirs.md), as a lead. It was shown in the simulator, with the tools' own orders, and not on real processes.

**How it showed.** Only the operators reached both sites. Both served after any of these, though no word was false when it was given:

1. The heirs withdrew, restarted, and then got a late order to take over.
2. `promote` surveyed while the main site was off. That returned and was resumed, and only then did the fences reach the standby.
3. An order to resume came late, after the main site had been switched off for a promotion and started again.

**Cause.** Only a fence named the start of the server that it was for, and only fenced servers were told of a resuming.

**Fix.** Every order names that start. Every server that answers `site resume` withdraws first, and refuses any fence whose survey is from before then, by its own clock.

**Tests.** `CallingOff.BarsTheHeirsThoughTheyRestartBeforeALateOrder` and `TwoOperators.*`.

**Cost.** One more call to each server. A server that restarts in the midst of either command makes it fail, and it is run again. 0.8.0's servers and tool know none of this.
