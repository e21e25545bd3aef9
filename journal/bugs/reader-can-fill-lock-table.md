# An agent with no right to write could fill the lock table

**Found by** the tester of rights.

**How it showed.** An agent with only `--read ^DRUG` took 133,171 locks under `%LarchJob`, and then no chart could be locked.

**Cause.** Locks of job numbers need no right, and had any subscript, in any number.

**Fix.** `is_job_lock` takes only names that are as short as a job number's. A request may have four, and from format 7 a session may hold four. A commit tests all its locks against the table as it was, so a session can reach seven. All the sessions that there can be would then still leave room in the table.

**Tests.** `test_a_reader_gets_only_a_few_locks_of_job_numbers`.

**Cost.** None that a program can see.

**What remains.** Sessions and views are also shared, and need no right. There is no quota of those for one agent.
