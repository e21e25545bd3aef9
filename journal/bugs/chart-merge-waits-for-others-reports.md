# A merge of 1,200 nodes waited for other sessions' huge merges

**Found by** the tester of the fixes to the feed. [That fix](merges-leave-gap-on-every-server.md) caused it.

**How it showed.** Beside eight jobs that each merged 4 million nodes, it took 13 to 19 s.

**Cause.** Every merge of over 1,024 nodes was held and counted alike.

**Fix.** Only one whose end its scout has not reached counts. Before it is held, a scout reads up to 131,072 nodes.

**Tests.** `OnlyHugeMergesWaitForAFeedThatLags`.

**Cost.** That reading, while four huge merges are unlisted.
