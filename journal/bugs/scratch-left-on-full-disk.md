# A `history` that ran out of room left its scratch space

**Found by** the second tester of the operator's tools.

**How it showed.** The backups' disk stayed full, which stopped the archive.

**Cause.** A failed write ends the process at once, without destructors.

**Fix.** That stop now deletes the scratch folder, and likewise the folder of a `restore --dir`. A backup also clears scratch space that a killed process left.

**Test.** `test_a_replay_that_runs_out_of_room_clears_its_scratch_space`.

**Cost.** None.
