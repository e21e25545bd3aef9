# A member that was added again lost its standing after it had become a voter

**Found by** the simulator, with seed 699, once [another fix](leader-out-of-reach.md) had changed that seed's course.

**How it showed.** Server 5 was removed, and added again with its old disk. It became a voter, and half a second later called that disk bad. Another server's name had just moved, so two of four had lost data, and no leader could be elected.

**Cause.** The leader that adds a member bars its earlier processes, in the roll. A follower died with that entry in its log, but the roll not yet in its witness, and then won the election.
It committed the addition without the bar, and promoted server 5 on its old admission. The first leader's roll reached server 5 only afterwards.

**Fix.** A new leader whose latest change of members is an addition, and not known to be committed, raises the same line in its roll again.

**Test.** `Admission.AMemberThatIsAddedAgainNeedsANewOneEvenIfACrashLostTheRoll` failed without the fix.

**Cost.** None.

**A wrong first try** looked at any addition still in the log. After a restart, the membership before the store's own is unknown.
