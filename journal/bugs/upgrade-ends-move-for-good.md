# An upgrade in the middle of a move ended it for good

**Found by** the tester of the later fixes.

**How it showed.** 0.8.0's follower was stopped, and somebody set an unrelated node. The new follower said "this move
has ended", and no option would make it go on.

**Cause.** [An earlier fix](stray-follower-after-upgrade.md) took any write after 0.8.0's last batch for the switch.

**Fix.** Nothing in the cluster can tell the two apart, so the refusal says so, and `--reopen` goes on. No service of
0.8.0 has that option. It counts once, as the next batch records the stage.

**Tests.** `test_the_operator_can_vouch_once_that_a_move_of_the_last_release_is_under_way`.

**Cost.** An operator who gives `--reopen` after a real switch under 0.8.0 is believed.
