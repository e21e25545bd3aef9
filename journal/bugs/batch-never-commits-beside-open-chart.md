# A large M transaction never committed beside an open chart

**Found by** a tester.

**How it showed.** It locked, set and unlocked 18,000 charts, and tried for minutes while another chart was held.

**Cause.** Beyond 17,408 names, [the commit](../commits-take-names-back.md) took their parent.

**Partial fix.** It takes up to 19,000 exact names, counting the program's own locks, and beyond that raises `LIMIT` in its fourth try. **Still open:** that only moves the threshold and ends the hang. Testing the rest and freeing them again would let a holder in before the commit, so the commit must carry them, which needs a format.

**Tests.** `test_a_batch_of_19000_names_needs_no_others`. `test_nor_does_a_larger_one` is expected to fail.
