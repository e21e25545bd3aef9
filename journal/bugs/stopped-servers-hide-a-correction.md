# A restore lacked writes if servers were stopped to put fast clocks right

**Found by** the tester of the later fixes, by reading.

**How it showed.** The clocks jumped 12 s ahead, and were put back in an outage of 6, 11 or 16 s. `recover --at` a true
time between the two exited 0 without an acknowledged write.

**Cause.** Only a setback of about a jump's size put the time since that jump in doubt. An outage hides as much of the
setback as it lasts.

**Fix.** A known jump puts in doubt all times up to any change of leader within a day, or a later one that shows a
setback. A setback in an outage also reaches back to the last silence that is at least as long. The archive notes its
last jump in the file `jumped`, which earlier releases ignore, so other searches need not read the whole log.

A short jump is known because an entry also has the time that its leader counted. The first fix had only that, and
passed its unit tests but not the real case: a jump of over 10 s restarts the servers, and so looks like an outage.
Each now puts it on the operators' record.

**Tests.** `Moments.ServersThatAreStoppedMayHideMostOfACorrection`, the three after it, and
`test_a_time_is_in_doubt_if_an_outage_may_hide_that_fast_clocks_were_put_right`.

**Cost.** If slow clocks are rightly stepped ahead by over 3 s, or the whole cluster's machines stand still, and the
leader changes within a day, times between the two need `--at-entry`.

**Limits.** Nothing shows clocks that drifted ahead. Nor does a correction that an outage hides whole show if it comes
after a day, or if the jump came in a reboot or under 0.8.0.
