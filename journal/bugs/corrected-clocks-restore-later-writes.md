# A restore to a time when the clocks were behind held later writes

**Found by** the tester of the operator's tools.

**How it showed.** The servers' clocks went back an hour, and were corrected 6 s later. A restore to a time in between gave the state at the correction.

**Cause.** Only the times that came twice were in doubt, and a jump ahead counted only if it came before a setback.

**Fix.** In [the same rule](backup-hides-setback.md), the doubt reaches on to the jumps that make up for a setback, and back to an earlier jump of about its size.

**Tests.** `Moments.ClocksThatWereBehindLeaveDoubtUntilTheyAreCorrected`, `ACorrectionMayComeInSteps`, `ClocksThatWereAheadLeaveDoubtSinceTheyLeapt` and `AnOutageIsNotTakenForTheCorrectionOfASmallSetback`.

**Cost.** The log can't tell a jump from an outage. So after a setback of over 3 s, outages that add up to as much put all times in between in doubt, and those need `--at-entry`.

**Limits.** A correction is not seen if it is made by slewing, or once the setback's own log has been deleted. Clocks that were ahead by 3 s or less put only the repeated times in doubt.
