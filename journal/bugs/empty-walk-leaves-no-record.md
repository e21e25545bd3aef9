# A look at an empty part of a chart was not recorded

**Found by** a tester of the record of access.

**How it showed.** A walk or `MERGE` of a patient's empty list of allergies left no row.

**Cause.** Only the charts of the answer's nodes were noted.

**Fix.** A page and a `$QUERY` also note the chart that was asked about.

**Test.** `SoDoesAWalkThatFindsNothing`, in `tests/unit/client/trail_test.cpp`.
