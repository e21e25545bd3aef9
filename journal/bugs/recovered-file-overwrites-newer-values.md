# A plain load of a recovered file overwrote newer values

**Found by** the tester of the manual's cautions.

**How it showed.** An allergy recorded after the mistake went back to `none`, with exit 0.

**Cause.** Nothing in the file said that it was the cluster's own past.

**Fix.** `recover` and `extract --from` say so before the header's date. Such a file loads as with `--missing-only`, and
exits 1 at a conflict. `--overwrite` gives the old behaviour.

**Tests.** `test_a_file_from_the_backups_replaces_no_value_unasked`.

**Cost.** Such a load goes at the pace of `--missing-only`.

**Left as it was.** A live `extract` has no mark. Editing one and loading it back is a plain use of `load`, which sets
each node.
