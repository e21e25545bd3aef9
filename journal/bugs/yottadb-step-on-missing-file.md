# On YottaDB, the test of a step on a missing file failed

**Found by** a run of the call-outs' tests on YottaDB.

**Cause.** The test was wrong, and no answer was. It wanted `DBFILERR` from the step. YottaDB names a region's file without opening it, so the step is refused as not in Larch, and like any failed step it leaves its error to the commit.

**Fix.** `test_a_step_whose_region_cannot_be_opened_fails_its_group` wants each engine's own outcome of the step. On both, the commit must fail and change nothing.
