# Notes of charts on a thin link expired a clinic's sessions

**Found by** a tester of the record of access.

**How it showed.** Eight clerks each searched 20,000 cached charts at 1 Mbit/s, and all lost their locks.

**Cause.** Renewals waited behind megabytes of notes, which were sent again every 3 s.

**Fix.** Notes of over 1 KiB get [pings and a lane of their own](../wills.md#thin-links), and the time before a second copy grows with their size.

**Test.** `ManyNotesGoApartFromTheRenewalAndOnceOnASlowLink`, in `tests/unit/client/trail_test.cpp`.
