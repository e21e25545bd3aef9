# A load that stopped did not say that later files were unread

**Found by** the tester of the fixes to moving in.

**How it showed.** `larch load A B` reported a conflict in A, and nothing of B.

**Cause.** The error spoke only of its own file.

**Fix.** It says that the files after it were not read.

**Tests.** `test_a_load_that_stops_says_that_it_has_left_the_later_files`.

**Cost.** None.
