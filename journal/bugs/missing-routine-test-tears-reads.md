# After `$TEXT` of a missing routine, a transaction saw a state that never was

**Found by** the tester of the clients and connectors.

**How it showed.** It found a patient in neither of two wards, and rolled back.

**Cause.** The engine jumps inside `$TEXT`, which counted as a trap. [Reads after a trap](trap-reads-later-instant.md) were checked less.

**Fix.** Only a jump back to M code counts.

**Tests.** A case of `test_a_try_that_has_left_its_handler_restarts_as_any_other`.

**Cost.** None.
