# A returning keeper took minutes to start while other machines were off

**Found by** the tester of the sites' fixes.

**How it showed.** It was 6 MB behind, and did not listen after 60 s.

**Cause.** My [search for survivors](list-names-recovered-deposits.md) surveyed every member for each 64 KiB, and read
all that the keeper had missed.

**Fix.** It keeps its source, seeks only this server's own calls, and stops when it has found them.

**Tests.** None of its own, since only the time differs. The tester's script shows it.

**Cost.** A deposit that was never logged still has it read to the promotion.
