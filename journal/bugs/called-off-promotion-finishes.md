# A promotion finished after it had been called off

**Found by** the third tester of the fixes to sites.

**How it showed.** The heirs were paused or cut apart during their wait, and the main site was resumed. They then
elected a leader, and 50 writes were lost and listed.

**Cause.** The order to take over never ran out.

**Fix.** It lapses 3 s after the wait, unless the election has begun. A command that is still running gives it again.
Heirs that run undisturbed still finish, so `site resume` now asks that they be off.

**Tests.** `Promotion.LapsesIfTheHeirsAreHeldUp`.

**Cost.** A promotion whose heirs stall at that moment takes 20 s longer.
