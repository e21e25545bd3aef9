# An unfinished forcing came back, and lost later writes

**Found by** the tester of the fixes to forcing and keys. [An earlier fix](forcing-ends-too-soon.md) brought it, and no release had it.

**How it showed.** Server 1 and an empty 2 were forced, and 1 was stopped during the catch-up. The operator forced 2 and 3, which took writes. When 2 lost its disk again, 1 won with its stale log, with nobody asked.

**Cause.** Only servers that may have led had to hold the forcing. Any other's vote counted as the operator's word, whatever had become of its disk since.

**Fix.** Every forced server must hold the forcing when it votes. One that loses its disk, is forced anew or follows another leader no longer does. The forced servers are a quorum, so any later commit ends the forcing on one of them.
The list of those that may have led is gone.

**Not taken.** Keeping the forcing out of the witness is not enough, since server 1 may be only cut off. A random number in each folder would let a server restart during its catch-up, but a copy of the folder has the same number.

**Test.** `Forcing.ThatWasLeftUnfinishedCannotUndoALaterOne`, with and without a restart. Two older tests told only one server of the forcing, and now tell all, as the command does.

**Cost.** A restart of the server that was catching up ended the forcing, until [a later fix](restart-forgets-forcing.md).
