# Lock calls waited too long among claims, or not at all

**A free lock.** An untimed lock call once waited 5.7 s for a free name. It stood behind every earlier claim that named the lock, and those were queued for another node.
Now it waits only while a turn has one of its names, or is next for it, and looks again every 50 ms. Claims can't starve: once one waits only for its locks, later calls stand behind it.

Letting calls pass between any two turns, as writes do, is simpler. But on a busy header four awaiting holders would then go for each turn, and not for each round of the line.

**Passing the line.** Four processes that awaited their calls took a third of all adds from 28 that made runs. Their median wait was 82 ms, and the runs' 1,129.
A session whose lock a claim awaits may pass the line, since it may need that before it can unlock. But each claim named the holder that it had found on arrival, who had long since unlocked and asked again.
Now only a current finding names a holder, and a call for the very name awaited never passes. The same load then gave 477 and 563 ms, and shares of 15% and 85%. Both were single runs on a machine with a load of 125.

**Test.** `Claims.AFreeLockDoesNotWaitForClaimsThatQueueForSomethingElse`. `BusyFile.AwaitedCallsGetTheirShareAndBreedNoFallbacks` demands fair shares, but did not show the second fault.
