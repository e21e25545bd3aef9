# A group committed without a step whose package was misspelt

**Found by** the tester of the clients. `&lrach.increment` raised `ZCCTENV`, a trap went on, and the commit applied a debit without its credit.

**Cause.** [The last fix](bug-misspelt-step-escapes-group.md) watched only calls into the package `larch`.

**Fix.** A call into any package that has no table counts as a step that never finished. Calls into real packages leave the group alone.

**Not taken.** Failing the group at any long jump would cover errors in expressions too, but the engine also jumps when nothing is wrong.

**Test.** `test_a_misspelt_step_fails_its_group`.

**Cost.** A call into another package looks at the environment.
