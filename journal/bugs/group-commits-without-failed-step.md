# A group of call-outs committed without one of its steps

**Found by** the tester of the manual's warnings.

**How it showed.** The argument of a credit read a missing node, and a trap cleared the error. The debit applied alone.

**Cause.** A step counted as begun only once the engine had reached the call.

**Fix.** Any M error between `begin` and `commit` fails the group, as does a restart that would add steps twice. The library reads the error's code at the jump that follows it. Interrupts fail nothing. That replaces the search of call-out tables for misspelt steps.

**Tests.** `test_an_error_or_a_restart_among_its_steps_fails_a_group`, and `test_what_is_no_error_fails_no_group` for what must still pass.

**Cost.** An error that has nothing to do with the group fails it too.
