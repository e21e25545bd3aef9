# A GO file that began with its date could load wrongly

**Found by** the second tester of the clients and connectors.

**How it showed.** After a date and the label `^PAT`, a first node with an empty value was lost, `^PAT` was overwritten with its name, and `load` exited 0.

**Cause.** The parser guessed from the fourth line whether the second was a label or a node. An empty value looked like a blank line between nodes, and an end marker like a value.

**Fix.** Where both readings fit, it refuses the file and says how to settle that.

**Test.** `Parser.ALineAfterTheDateThatMayBeALabelOrANodeIsNotGuessedAt`.

**Cost.** A few files that happened to be guessed right now need `--no-header`.
