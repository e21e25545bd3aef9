# A local time in the repeated hour silently meant the first

**Found by** the check against other systems' public bug reports.

**How it showed.** In New York, `--at '2027-11-07 01:30'` exited 0 with the state at 01:30 summer time. If winter time was meant, an hour of writes was missing.

**Cause.** Abseil's parser picks the earlier of two instants, and moves a time that was skipped.

**Fix.** `parse_time` tries each offset that the zone has within a day of the time, and keeps those that hold at the resulting instant. With none or two it refuses, and names both.
`mktime` with `tm_isdst` set each way would miss a change of offset that isn't summer time.

**Test.** `ALocalTimeThatCameTwiceOrNeverIsRefused`, in `tests/unit/admin/times_test.cpp`.

**Cost.** None.
