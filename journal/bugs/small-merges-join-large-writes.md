# Merges of one node waited for the whole queue of large writes

**Found by** the tester of the fix for [merges of nothing](merges-of-nothing-are-not-weighed.md), which brought it.

**How it showed.** Beside 60 writers of 1 MB on a thin link, 120 sessions pipelined tiny merges, and the leader paused for 0.1 s at times. Bystanders' merges took 3.3 s, against 0.35 s before.

**Cause.** A small merge weighed its scout's time, pauses included. That filled the window of light work, and every request with a weight then took turns behind the large writes.

**Fix.** That weighing is undone, so the other bug is open again.

**Test.** `HiddenWork.SmallMergesPassLargeWritesThoughTheirScoutsWereSlow`, which failed before.
