# A group committed without a step that had raised an error

**Found by** the tester of the fixes to M. A step named a global whose file was missing, a trap went on, and the commit applied the rest.

**Cause.** Asking the engine for a global's region opens it. An error there jumps out before the step reaches the group.

**Fix.** The next call sees that a step never finished, and fails the group first. It costs a few comparisons in each call.

**Wrong guess.** That a step was safe once its regions were known. The tester of the clients and connectors showed that the engine checks the arguments later, so an undefined variable still dropped a step.
An error within an argument's own expression comes before the call begins. That step is never made, as with a `SET` in a transaction.

**Tests.** `test_a_step_whose_region_cannot_be_opened_fails_its_group` and `test_a_step_whose_arguments_the_engine_rejects_fails_its_group`.
