# Servers that all keep restarting can put off a wait for an ancestor

**Open.** **Found by** the tester of the fixes to locks, as a lead. A unit test shows it, and it was not run on real servers.

**How it showed.** Charts were held for 4 s each, and the state was reloaded every 2 s. A wait for their ancestor never held up new calls, and so was never granted.

**Cause.** [What a wait learns](k20-ancestor-starves.md) is only in memory. Every server learns it, so a failover loses nothing. But a leader that started less than a hold or two ago has yet to learn it. The wait gets its turn once one lasts that long.

**Fix.** None. To store it would make the referee's guesses part of the format.

**Tests.** `BusyNamesInTrouble.*`, of which `NorDoesARestartOfEveryServer` is an expected failure.

**Another lead.** The longest hold that a wait has learnt never falls. So after one lock of 15 s, a chart that is left open can stop short lockers for 30 s, once. That is the manual's rule, it ends with that wait, and `LockFairness.OneThatIsOpenedLaterCostsOneStopOfTwoHolds` tests it. I left it by reading alone: a wait that forgot long locks would give up each try before one had ended.
