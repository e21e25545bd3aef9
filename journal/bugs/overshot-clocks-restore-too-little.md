# A restore lacked writes if the jump ahead was far longer than the setback

**Found by** the tester of the operator's tools. 0.8.0 has it too.

**How it showed.** Slow clocks were set 6 s too far, or came up 6 s ahead after an outage, and were later put right. `extract --from --at` a time between exited 0 with a warning, and lacked 6 s of acknowledged writes.

**Cause.** A setback's doubt reached back only to a leap of [about its size](stepwise-correction-restores-too-little.md). But a leap may also hold an outage, or an earlier error.

**Fix.** A setback of over 3 s also reaches back to the last leap that is longer, as one in an outage already did.

**Tests.** `Moments.ACorrectionOfSlowClocksMayOvershoot` and `ClocksMayComeUpAheadAfterALongOutage`.

That was too little: [a later outage could stand in for the true one](later-outage-hides-jump.md), which also has the cost.
