# A value that failed a domain's check was no misfit

**Found by** a tester of SQL.

**How it showed.** The query failed under `misfit 'null'`, and named no node.

**Cause.** Only errors of class 22 counted.

**Fix.** So do a failed constraint, a syntax error and a check's own `RAISE`. A cancel, a lack of memory or a broken check still fail the query.

**Tests.** `test_any_refusal_of_the_text_names_its_node`.

**Cost.** None.
