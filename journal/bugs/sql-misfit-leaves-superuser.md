# One misfit left an analyst's connection as PostgreSQL's superuser

**Found by** a tester of SQL.

**How it showed.** A column's domain called a `SECURITY DEFINER` function, which failed on one node. With `misfit 'null'` the query went on, as that function's owner, and so did the connection.

**Cause.** The wrapper swallowed an input function's error with no subtransaction. Only an abort restores the user.

**Fix.** Such an error is swallowed only inside a subtransaction, or from a short list of built-in types. A parallel query can begin none, so there it stays an error.

**Tests.** `test_a_misfit_of_a_domain_is_null_and_leaves_nothing_behind`.

**Cost.** A subtransaction for each value of a domain or an unusual type, under `misfit 'null'` or `ANALYZE`.
