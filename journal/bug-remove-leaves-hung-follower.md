# A follower whose disk hung counted as sound

**Found by** the tester of the fixes to consensus. `status --wait` passed, the other follower's removal was accepted, and writes stopped.

**Cause.** Such a follower answers, and under a light load it stays within 8 MiB of the leader for a long time.

**Fix.** One whose entry has taken 5 s longer than its entries usually do is not sound. A disk that is steadily slow still is.

**Test.** `Removal.WaitsIfAFollowerWhoseDiskHangsWouldBeNeeded`.

**Cost.** None. A hang can't be seen until there is an entry to sync.
