# A group committed without a step whose package was misspelt

**Found by** the tester of the clients. `&lrach.increment` raised `ZCCTENV`, a trap went on, and the commit applied a debit without its credit.

**Cause.** [The last fix](misspelt-step-escapes-group.md) watched only calls into the package `larch`.

**Fix.** A call of any routine that its package's table lacks counts as a step that never finished. Calls of real routines leave the group alone.
The first fix asked only whether the package had a table. The tester of that fix showed that `&increment` then escaped at a site with a default table.

**Not taken.** Failing the group at any long jump would cover errors in expressions too, but the engine also jumps when nothing is wrong.

**No bug.** A later tester called `set` in another package that has such a routine, with the wrong arguments. That call is the other package's, and no step, so the group goes on.

**Test.** `test_a_misspelt_step_fails_its_group`, `test_a_step_that_lacks_its_package_fails_its_group_despite_a_default_table`.

**Cost.** A call into another package looks its name up, and the first reads that package's table.
