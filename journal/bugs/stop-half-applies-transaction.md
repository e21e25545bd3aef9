# `MUPIP STOP` in a slow commit applied half of a transaction

**Found by** the tester of M's scratch globals and transactions.

**How it showed.** An order that moved from `^QUEUE` to `^TMP($JOB)` was then in neither.

**Cause.** The process gave up on the commit after 5 s, and undid its private part. The shared part still applied.

**Fix.** [Every node now lives in Larch](../scratch-globals.md#private-nodes-removed). A transaction has only one part.

**Tests.** `test_a_commit_that_outlasts_its_process_applies_whole`.

**Cost.** That of removing private nodes.
