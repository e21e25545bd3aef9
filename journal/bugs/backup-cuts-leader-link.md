# Each backup made its follower hang up on the leader

**Found by** the tester of the operator's tools. It was never released. With one server down and the others 150 ms apart, four backups stalled writes for 5 s and cost six terms.

**Cause.** A follower forwards an operator's act to the leader, which answered it. The fix for strangers had taken such answers off the list of what one server may send another, so the follower turned its leader away.

**Fix.** The leader sends no answer. The follower never used it: it repeats the act until it sees it in the log.

**Test.** `test_a_follower_that_records_a_backup_keeps_its_link_to_the_leader`.

**Cost.** None.
