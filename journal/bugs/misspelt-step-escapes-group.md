# A group committed without a step whose name was misspelt

**Found by** the tester of the fixes to `AsyncClient`. `&larch.incr` raised `ZCRTENOTF`, a trap went on, and the commit applied a debit without its credit.

**Cause.** [The earlier fix](bad-step-escapes-group.md) watched only the six steps' right names.

**Fix.** Any name that the call-out table lacks counts as a step that never finished, and so fails an open group. A call that is no step costs a search of that table.
An undefined variable with subscripts is an error inside an expression, which comes before the call. The manual now says so.

**Test.** `test_a_misspelt_step_fails_its_group`.
