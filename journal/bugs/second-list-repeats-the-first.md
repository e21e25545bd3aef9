# A second promotion lists a lost write again

**Found by** the second tester of the fixes to sites.

**How it showed.** A promotion that lost nothing came while the old site was still copying. `status` then said to enter an increment again that had been listed and entered already. The list marked it as "asked for", and itself as `INCOMPLETE`.

**Cause.** [The fix for a copy that was never listed](set-aside-copy-is-never-listed.md) takes the old copy back at any later promotion, and lists it beyond the first parting.

**Fix.** The folder notes how its log ended when it was listed, and from where. While it ends so, a later list stops
there.

**Tests.** `test_a_copy_that_was_set_aside_is_listed_against_a_second_promotion`.

**Cost.** One small file, `listed`.
