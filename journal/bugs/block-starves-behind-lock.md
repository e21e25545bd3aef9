# A block that began with a lock lost every try

**Symptom.** Six clerks edited three charts, two of them by `transact` with the chart's lock inside. One of those gave up after 100 conflicts in a row.

**Cause.** A retry took its claim, and then ran the program, which waited for the lock. That wait ends the claim, since the lock's holder may be waiting for it. The try then read
the answers that had come with the claim, which the holder had made stale.

**Fix.** After a grant, a retry that has read nothing yet claims again. If it has read, a new claim could only let writers in ahead of it. Taking the last try's locks early,
as M does, would also serve a lock that follows a read, but it waits with none of the program's timeouts.

**Tests.** `Blocks.ARetryClaimsAgainAfterALockUnlessItHasRead`, and `tests/process/clients/test_chart_edits.py`.
