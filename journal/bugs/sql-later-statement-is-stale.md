# A later statement of one query string read an earlier one's instant

**Found by** a tester of SQL.

**How it showed.** The third of three statements missed a write that had been acknowledged before it began. A loop that polled a node never ended.

**Cause.** Statements were told apart by a time that PostgreSQL sets once for each message.

**Fix.** [The same as for cursors](sql-fetch-mixes-instants.md).

**Tests.** `test_each_statement_of_a_script_sees_a_new_instant_and_leaves_no_view_open`.

**Cost.** As there.
