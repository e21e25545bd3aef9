# The backup after an interrupted one began again on the other follower

**Found by** the third tester of the operator's tools.

**How it showed.** In 6 of 16 tries under load, it copied everything again.

**Cause.** Only a finished backup's manifest told of its source.

**Fix.** The source is noted before the copy.

**Test.** `test_the_next_backup_keeps_to_the_server_of_an_interrupted_one`.

**Cost.** None.
