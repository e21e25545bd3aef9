# A restore lacked writes if servers were stopped to put fast clocks right

**Found by** the tester of the later fixes, by reading.

**How it showed.** In a made-up log, the clocks jump 20 s ahead, and are put back in an outage of 15 s, or of 30. A true
time between the two was taken, and gave the state of 20 s before it.

**Cause.** Only a setback of about a jump's size put the time since that jump in doubt. An outage hides as much of the
setback as it lasts.

**Fix.** An entry also has the time that its leader counted, so a jump within one term can be told from a stall. Such a
jump puts in doubt all times up to any change of leader within a day, or a later one that shows a setback. The archive
notes its last jump in the file `jumped`, which earlier releases ignore, so other searches need not read the whole log.

**Tests.** `Moments.ServersThatAreStoppedMayHideMostOfACorrection`, and the two after it.

**Cost.** If slow clocks are rightly stepped ahead by over 3 s, and the leader changes within a day, times between the
two need `--at-entry`.

**Limits.** Nothing shows clocks that drifted ahead, or jumped in an outage, if their correction is hidden too. The
same holds for a wholly hidden one after a day, or in log that 0.8.0 archived.
