# A move that 0.8.0 had ended was open to a stray follower

**Found by** the tester of the fixes to moving in.

**How it showed.** 755 acknowledged increments came to 738, and loads were then refused.

**Cause.** A position with no stage was taken for a move under way.

**Fix.** It counts as one only if the feed has its last batch, and nobody else's write after that.

**Tests.** `test_a_position_of_the_last_release_is_followed_on_unless_others_wrote`.

**Cost.** A move whose last batch by 0.8.0 is older than the feed [needs `--reopen`](upgrade-ends-move-for-good.md).
