# A `LOCK` that failed kept its names in another region

**Found by** the tester of GT.M and OMI. After `CANCELLED`, `^PAT(7)` was still held. With a local name in the list, the next `LOCK` raised `BADLOCKNEST`.

**Cause.** After an error GT.M takes nothing back, asks the remaining regions all the same, and keeps its count of local names.

**Fix.** The connections share the command's grants. An error undoes them all, and is the reply for the remaining regions. The next command clears the count.

**Test.** `test_a_lock_that_raises_an_error_keeps_no_name_and_fails_no_later_lock`.
