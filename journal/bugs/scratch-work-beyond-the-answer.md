# Two scratch loops did far more than they needed

Both were found by comparing thousands of roots with a local file.

**`$QUERY` stepped over every one of its process's signposts** before it compared Larch's answer with the nearest private node. A walk of 5,000 roots took 25 s. On YottaDB, a reverse `$QUERY` also went on into another job's marker, and raised `INVALID` though the answer was its own node. It now stops once the private node comes first.

**`HALT` and `JOB` sent a whole group again for each condition that failed,** since a reply names only the first. With 3,000 nodes that another client had overwritten, `HALT` took 30 s, and each root that a purge had killed cost a trip too. After a failure it now reads a page of the keys that follow, and drops every condition that they show to be unmet. That page says nothing of the next global, which my first version forgot.
