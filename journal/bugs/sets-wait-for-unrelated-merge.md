# A large transaction waited for a merge that it didn't touch

**Found by** the tester of the replicated core.

**How it showed.** While 6 million nodes were merged into `^ARCHIVE(5)`, 5,000 sets in `^ARCHIVE(0)` and `^ARCHIVE("index")` took 6 s to commit.

**Cause.** A global's sets become one merge at their common ancestor, which waited for every job below that.

**Fix.** From format 7 it passes a job unless one of its sets lies in that job's source or destination. Two large transactions whose sets interleave still take turns.

**Tests.** `CommitInParts.WaitsForNoMergeThatLiesBetweenItsSets`, which was an expected failure.

**Cost.** Up to two seeks for each job.
