# The lead was offered to a follower whose disk hung

**Found by** reading the code, after [such a follower had counted as sound](remove-leaves-hung-follower.md).

**How it showed.** In unit tests. A follower applies what is committed whether or not it has synced it, so one whose log hung could be the readiest successor. Each try at a transfer to it held up all writes, and could not succeed.
It could also hide from `FollowerLag` that the real successor was behind.

**Cause.** `readiest_successor` and `begin_transfer` each had their own test of a follower, and neither read `disk_hangs`.

**Fix.** Both use `can_take_over`, which does.

**Tests.** `Transfer.OneToAServerWhoseDiskHangsNeverBegins` and `Transfer.AServerWhoseDiskHangsIsNoSuccessorHoweverMuchItHasApplied`.

**Cost.** None is known. A hang shows only after 5 s.
