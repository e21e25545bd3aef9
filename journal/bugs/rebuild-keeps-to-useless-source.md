# A copy kept to a source that gave nothing

**Found by** faults in the middle of a copy, on three servers whose Raft log was cut after 32 KiB, so that any absence cost a catch-up. Each figure is one run.

| Fault | Before | After |
|---|---|---|
| The source is killed, so commits need the copying server | A write waited 31 s | 3 s |
| It is frozen | 41 s | 12 s |
| Its store's disk hangs, but it still answers | A rebuild or a backup waited for ever | Both turn to another server |
| A link of 0.5 Mbit/s | No chunk ever arrived in its 5 s | The copy ends |
| A small, slow first file in the first trial of its pace, found by the rig | The rate was so low that a copy of 4 MB slept for minutes | It sleeps only until the next trial |
| A small store, 2 GB of log behind | It took the whole log | It takes 512 MiB, and then copies |

**Causes.** The wait for a source had a floor of 10 s, three times over. Nothing was remembered from one try to the next, so a source that looked sound was chosen again.
"The checkpoint is being made" counted as an answer, with no limit. And the log was always taken for cheaper than a copy.

**Fix.** Tries share a memory. A source may waste as much time as it has saved, and then the others have their turns. A checkpoint has 15 s and 2 ms for each table.
Chunks start small after a loss.

**Not used.** Comparing the log's size with the store's before starting. No server knows the size of a stretch of log that has gaps.

**Tests.** `test_a_rebuild_leaves_a_source_whose_disk_hangs`, `Sources.ThoseThatLookSoundButGiveNothingTakeTurns`, `CopyOrLog.*`, `Pace.ATrialThatMetAStall*`, and in `download_test.cpp` the hung disk and the link that never brings a full chunk.
