# Asked about a time after the archive stopped, the tools listed nobody

**Found by** a tester of the operator's tools.

**How it showed.** `access`, `history --since` and `history --admin --from` printed no row and exited 0 for a time that the archive had never reached.

**Cause.** Only `history REF --until` compared its time with the archive's end.

**Fix.** One function, `shortfall`, does so for all. `history` exits 1, and `access` 3. A question with no end gets a warning if the archive is over a minute old, or older than a backup. Only such an archive falls short of a time in the future. A warning also meets a `--since` before the archive's start.

**Tests.** `test_a_time_that_the_archive_has_not_reached_is_never_answered_with_nobody`.

**Cost.** A script that gave `access` or `history --admin --from` the present as `--until` must wait for the archive, or leave it out.
