# A forcing on a store of 0.6.0 reused fencing numbers and session ids

**Found by** the tester of the operator's tools. A server missed the upgrade, and was forced once the others had lost their disks. Five sessions then got the ids and fencing numbers of five lost ones.

**Cause.** [The leap](forcing-reuses-fences.md) needed a state in format 5, but a leader raises the format only after its first entry.

**Fix.** A forced term's first entry raises the format itself. No older release skipped terms, so no old entry replays differently.

**Test.** `ForcedEntry.EndsTheSessionsAndSkipsTheNumbersOfAStateInAnOlderFormat`.

**Cost.** None.
