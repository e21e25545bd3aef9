# With its output closed, a program ended at its first `WRITE`

**Found by** the tester of GT.M and OMI. A batch job made one update of 200, and exited 0.

**Cause.** The library's descriptors took the places 1 and 2 before GT.M could put `/dev/null` there.

**Fix.** The library does that first.

**Test.** `test_a_program_runs_with_its_standard_files_closed`.
