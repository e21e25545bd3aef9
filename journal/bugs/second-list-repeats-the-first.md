# A second promotion lists a lost write again

**Found by** the second tester of the fixes to sites.

**How it showed.** A promotion that lost nothing came while the old site was still copying. `status` then said to enter an increment again that had been listed and entered already. The list marked it as "asked for", and itself as `INCOMPLETE`.

**Cause.** [The fix for a copy that was never listed](set-aside-copy-is-never-listed.md) takes the old copy back at any later promotion, and lists it beyond the first parting.

**Fix.** None yet. That fix stays, since without it writes were in no list.

**Tests.** None yet.

**Cost.** None.
