# A nested `LOCK` dropped the outer one's names

**Found by** the tester of GT.M and OMI. `lock +^PAT(7):$$wait` gave `$TEST=1` with nothing held, if `$$wait` locked anything.

**Cause.** GT.M raises `BADLOCKNEST` only if the outer command has local names. It drops remote ones, and no message tells of that.

**Fix.** Compiled M code calls each operation through one writable table. The probe finds the table, and learns its entries by running known commands. The library hooks those of `LOCK`, and keeps the unfinished commands by their M frames. One that has lost names raises `BADLOCKNEST`.
The hooks need no session, so `gtm-env --gnp` loads them too, where the library can run.

**Test.** `test_a_lock_inside_the_arguments_of_another_never_costs_it_a_name`.

**Cost.** A few more calls in each `LOCK`, and half a second in `gtm-env --gnp`. The error comes after the inner command, where a file raises it before. YottaDB has no guards.

**A way not taken.** Counting remote names as GT.M counts local ones is shorter. But it has GT.M's own faults: an argumentless inner `LOCK` goes unseen, and an error in an argument fails the next command.
