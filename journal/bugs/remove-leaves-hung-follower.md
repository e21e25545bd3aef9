# A follower whose disk hung counted as sound

**Found by** the tester of the fixes to consensus. `status --wait` passed, the other follower's removal was accepted, and writes stopped.

**Cause.** Such a follower answers, and under a light load it stays within 8 MiB of the leader for a long time.

**Fix.** A follower says in each reply whether a sync has been running for 5 s, and then it is not sound.

**What failed.** At first the leader judged that by its own timer. The tester of the second fixes got past it with a new leader, whose timer starts afresh, and with one long sync before the hang.

**Test.** `Removal.WaitsIfAFollowerWhoseDiskHangsWouldBeNeeded`.

**Cost.** One byte in each reply. A hang can't be seen until there is an entry to sync.
