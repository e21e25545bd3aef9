# A keeper whose disk hung was not replaced

**Found by** the tester of the core. Every write took two round trips for as long as the hang lasted, though the other follower was sound.

**Cause.** Keepers were ranked by their finished syncs alone.

**Fix.** A sync that is a second overdue counts as it stands, both in replacing keepers and in choosing them. Counting any unfinished one would change keepers for noise.

**Test.** `Escrow.AKeeperWhoseDiskHangsIsReplaced`.

**Cost.** None.
