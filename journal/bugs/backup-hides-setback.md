# A later backup hid that a time came twice

**Found by** the tester of the operator's tools.

**How it showed.** Every clock of a site went back 8 s, and a backup was taken. `recover --at` a second before a kill gave the state after it, and `history --since` left the kill out.

**Cause.** A backup was chosen by its own date, and every setback before it was then ignored.

**Fix.** One rule, `DoubtfulTimes`, judges every time that is given to `restore`, `recover`, `extract --from` or `history --from`, against every setback in the archive's head.

Refusing every time that a setback spans would be too much: clocks that were a year ahead for a second would bar the next year. So such a time is served from a later backup if the log shows that the clocks had jumped over it. If that log is gone, it is served only if the setback was of over a day.

**Tests.** `Moments.NoBackupHidesThatATimeCameTwice` and `ANewBackupSettlesTheTimesThatFastClocksHadSkipped`.

**Cost.** `history --since` refuses a time in doubt. While the archived log has a setback in it, a search by time reads all of that log, since the head records no jumps ahead.
