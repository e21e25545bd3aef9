# Many reads across a purge hold up other reads

**Found by** the tester of [K19's fix](k19-large-transaction-stops-writes.md), which caused it. It is open.

**How it shows.** Over 100 sessions poll a queue's head while a transaction kills its first 250,000 entries. A get of another global waits 2.5 s. In 0.8.0 the writes waited that long instead.

**Cause.** Until the steps have deleted them, each such read passes every kill, on one of a few reading threads.

**Not tried.** Such a read could get `retry`, as a test that crosses 4,096 kills does.

**Tests.** The expected failure `Purge.KnownIssueNoReadPassesVeryManyOfItsKills`.
