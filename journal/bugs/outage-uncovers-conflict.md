# An outage uncovered a conflict

**How it showed.** M programs made random transactions while servers and links failed. In one of about twenty rounds, a bare `TSTART` that did no input or output raised `TRESTNOT`, just after its agent had been cut off for 7 s.

**The cause.** A transaction that can't be part of a run takes a checkpoint of its own, to hide its conflicts. Both kinds of checkpoint had one test: the session must be live, with no call unanswered. A run that has changed nothing gives up waiting for its commit after a second, and goes back to await its calls. That leaves a call unanswered, so its transaction began again with no checkpoint. So did any that began while the session was in doubt. And conflicts are likeliest after an outage, when every process resumes at once.

**The fix.** Only a run needs a ready session. Awaited calls wait for the cluster by themselves, so a transaction takes its checkpoint while the session lasts.
