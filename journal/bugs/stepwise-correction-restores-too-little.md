# A restore lacked writes after fast clocks were put right in steps

**Found by** the tester of the later fixes.

**How it showed.** The clocks jumped 12 s ahead, and later went back 4 s three times. `recover --at` a time in between
exited 0 without an acknowledged write.

**Cause.** [The first fix](corrected-clocks-restore-later-writes.md) looked for one earlier jump of one setback's size.

**Fix.** It also adds up the setbacks since each jump, and the jumps before each setback. The widest doubt counts.

**Tests.** `Moments.ClocksThatWereAheadMayBePutRightInSteps` and `ClocksMayHaveGotAheadInSteps`.

**Cost.** More outages pass for jumps, so more times before a setback need `--at-entry`.

**Limits.** Jumps of 3 s or less aren't added up. See also
[a correction that an outage hides](stopped-servers-hide-a-correction.md).
