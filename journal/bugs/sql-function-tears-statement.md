# A statement that called a `VOLATILE` function showed half of a transaction

**Found by** a tester of the fixes.

**How it showed.** 189 of 200 sums through a function with the defaults were wrong. Release 0.10.0 had none wrong.

**Cause.** [The fix for cursors](sql-fetch-mixes-instants.md) gave each snapshot an instant, and each query of such a function has its own. A plain table tears too, but the manual had promised more.

**Fix.** Hooks on the executor know the outermost query, and all that it calls share its instant. The statement that loads the extension began before the hooks, and is known by its portal. **Still open** for the one query of a `DO` or `CALL` that loads it from inside a function.

**Test.** `test_a_statement_and_its_functions_see_one_instant_and_the_next_a_later_one`, as it was, and the next two, in `tests/process/sql/test_sql_statements.py`.
