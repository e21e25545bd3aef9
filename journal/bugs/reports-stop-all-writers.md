# Reports in transactions kept holding up every writer

**Found by** the tester who checked the record of clients' calls, in the change that caused it.

**How it showed.** Six processes that only read held up a writer of an unrelated global for 8.5 s of 15.

**Cause.** Each of their fourth tries [claimed everything](rollback-acts-on-torn-reads.md).

**Fix.** A process does that at most once a minute.

**Tests.** `LostTries.AProcessClaimsEverythingAtMostOnceAMinute`.

**Cost.** Meanwhile such a transaction may need one more try for each busy global that it reads.

[A later fix](fourth-try-holds-up-all-writers.md) has replaced this one.
