# A failed transaction freed a lock that the session had before it

**Found by** the tester of the clients.

**How it showed.** A transaction unlocked an earlier lock inside a `with` of the same name, and raised. Another session got the chart.

**Cause.** `BlockLocks` kept a balance for each name. At zero, the end of the `with` didn't cross out its grant, which was then freed twice.

**Fix.** It keeps each grant, and the end of a `with` or a `ScopedLock` names its own. So a scope that outlives its try or level frees no other grant either. `larch_give_back` has no way to name one, and means the latest that stands.

**Tests.** `BlockEndings.AFailureKeepsAnEarlierLockThatWasUnlockedInAScopeOfItsName`, `BlockingClient.TheScopeOfAnEarlierTrysLockFreesNoLaterGrant` and `test_the_with_of_an_undone_lock_frees_no_other_grant`.

**Cost.** None.
