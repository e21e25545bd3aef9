# A local time was read as UTC when `TZ` was a rule

**Found by** the tester of the operator's tools.

**How it showed.** With `TZ=EST5EDT,M3.2.0,M11.1.0`, `recover --at '2027-01-06 16:04'` exited 0 with the state of five hours earlier.

**Cause.** Abseil knows only zone files, and falls back to UTC without a word.

**Fix.** `parse_time` still parses with Abseil, but takes the zone's offset from the C library, as `date` does.

**Test.** `ALocalTimeFollowsTheRuleInTz`, in `tests/unit/admin/times_test.cpp`.

**Cost.** None.
