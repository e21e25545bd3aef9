# A `MERGE` into a variable was of several instants

**Found by** the fixer of [`MERGE`](k19-merge-is-single-sets.md).

**How it showed.** The first and last nodes of a copy differed, though a transaction always set them together.

**Cause.** The engine asks for each node, and outside a run nothing checked those reads.

**Fix.** [One command is one call](../one-command-one-call.md). The whole source is read before the engine gets a node.

**Tests.** `test_a_merge_into_a_variable_is_of_one_instant`.

**Cost.** Memory for a second copy. Outside a run, a source of over one page that isn't cached takes a trip to check it, and a walk if that fails. At first it always took the walk, and a tester found a cached megabyte ten times slower.
