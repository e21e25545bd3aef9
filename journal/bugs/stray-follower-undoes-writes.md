# A follower left running undid the cluster's own writes

**Found by** the tester of moving in and disks.

**How it showed.** With the way back piped into the old database, 926 acknowledged increments came to 906.

**Cause.** `--to-end` left no mark, so the first follower took the way back's updates for the site's.

**Fix.** `--to-end` records the end in `^%larchFollow`, with the feed's position. Any other follower then stops or
refuses to start. One with `--to-end` or `--reopen` may fetch a straggler's updates, but before each batch it reads the
feed, and stops if anybody else has written or if it can't tell.

**Tests.** `test_no_follower_undoes_a_write_made_after_the_end`,
`test_the_end_can_be_moved_on_until_the_cluster_is_written_to` and
`test_a_position_of_the_last_release_is_followed_on_unless_others_wrote`. `test_mistakes_are_named_and_change_nothing`
now expects its run after the switch to be refused.

**Cost.** A switch that is called off needs `--reopen`. 0.8.0's follower refuses the new position.
