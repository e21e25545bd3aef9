# `larch history` printed `?` for accented letters

**Found by** a tester of the operator's tools.

**How it showed.** `^NAME("José")` in Latin-1 was listed as `set ^NAME("Jos?")`, which is valid M for another node.

**Cause.** Tables replace what a terminal can't show, and their M text was in a dialect that has such bytes.

**Fix.** M text in a table is in the dialect for listings, which now writes every character that a table wouldn't show as `$ZCH` or `$C`. `history` and `access` give labels so too. Other cells still show `?`.

**Tests.** `test_what_history_prints_stores_the_same_bytes_again`.
