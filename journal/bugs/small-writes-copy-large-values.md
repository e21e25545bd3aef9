# Short sets into a running merge stalled everybody

**Found by** the tester of the state machine and the store.

**How it showed.** 1,200 short sets over 1 MiB values that a merge had yet to copy held a bystander for 5 to 9 s, and took each server from 400 MiB to 1.6 GiB.

**Cause.** Each set first copies the old value, once for each merge. Escrow may have answered it, so the state machine can't refuse it, and the leader took it for small.

**Fix.** Every write into a running merge is scouted and weighed by what it will copy, so the heavy ones take turns and no entry holds many. That covers merges that are logged and not yet
applied, and a new leader weighs nothing until it knows its predecessors' merges. Escrow closes while deposited requests wait as heavy, since a recovery puts all deposits in one entry.

With 64 merges of one source, one set still copied 64 MiB and held a bystander for 0.8 s. From format 5, only 8 may overlap.

**Tests.** `HiddenWork.AndShortSetsIntoARunningMerge`, `EvenIfThatMergeHasYetToApply`, `AShortSetIsWeighedByWhatItCopiesForEachMerge` and `OnlyAFewMergesShareASource`.

**Cost.** One hop between threads for each such write, one at a time in a session. An entry that an older release logged replays as it was, with all its copies.
