# A long awaited M scan crawls beside one writer

**Found by** the tester of the last fixes to M.

**How it showed.** A transaction over 30,000 records of 1 KB took 9 tries or more and about a minute, and froze the writer for up to 31 s, on a busy machine. 0.8.0 made 47 commits in 15 s.

**Cause.** Our checks of a try's reads as it goes. Each piece of 4 KB took one through the log, and another for the step into it. So did every later try, since a process caches only 4 MB.

**Fix.** Each cached answer has a *vintage*, which says when the agent got its nodes. One from before the try's instant needs no check, however the process came by it. For a newer one, the leader is asked from memory about as wide a span as nobody writes, which covers all that the agent has fetched there so far.
The same scan then made 26 to 41 commits in 15 s, by where the writer wrote, against 3 or 4 before and 43 on 0.8.0. The writer waited under 0.7 s.

**Tests.** `test_a_scan_takes_no_trip_for_each_piece`. `test_a_scan_never_sees_half_of_a_transfer` guards the new rule.

**Cost.** A field in each `Copy`, which 0.8.0 drops.

**Left.** A read that goes to the leader still takes a second trip for its check.
