# A group committed without a step that had raised an error

**Found by** the tester of the fixes to M. A step named a global whose file was missing, a trap went on, and the commit applied the rest.

**Cause.** Asking the engine for a global's region opens it. An error there jumps out before the step reaches the group.

**Fix.** The next call sees that a step never finished, and fails the group first. It costs a few comparisons in each call.

**Test.** `test_a_step_whose_region_cannot_be_opened_fails_its_group`.
