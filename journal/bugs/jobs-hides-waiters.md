# `larch jobs` said that stuck jobs were not waiting

**Found by** the tester of the operator's tools.

**How it showed.** Twenty jobs had been in one `LOCK` for 6 s, and fifteen showed `WAITING no`. `larch locks` left them out too.

**Cause.** Both list the lock table, and those jobs waited in claims.

**Fix.** They wait in the table, for [berths](../berths.md).

**Test.** `test_a_crowd_is_listed_and_goes_before_a_later_call`.
