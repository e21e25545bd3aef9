# A forbidden wait in a notify function leaves its call running (open)

**Found by** the tester of the C and C++ fixes. The wait used to abort the process.

**How it showed.** A walk that waited for a page there got `LARCH_OUTCOME_UNKNOWN`, and then ended `LARCH_OK` with 273 of 300 nodes. A lock call that failed so was granted, and stayed held.

**Cause.** The refusal only drops the call's ticket.

**Not tried, for want of time.** Fail the walk and cancel the lock. The change stays, since an abort for any such wait harms all of a process's sessions.

**Test.** None yet.
