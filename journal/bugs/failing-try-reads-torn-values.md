# A try in Python, C or C++ saw values that never held together

**Found by** a tester, though it was a known caveat.

**How it showed.** A block read one ward's beds, five beds were moved, and it read the other's. It saw 15 beds of 10, and met its conflict only at the end.

**Cause.** Outside M, reads were checked only at the commit. A later try's claim could also bring a value whose write was then lost.

**Fix.** [Each answer is checked](../blocks-see-one-instant.md) before the program has it, and claims bring only what has committed.

**Tests.** `test_a_try_that_will_fail_sees_no_half_of_a_transfer`, `test_tries_that_are_cut_short_at_a_read_soon_come_to_an_end`, and the planted bug `block_reads_across_instants`. The simulator holds every failed try of a block against one version.

**Cost.** A round trip for a read that follows an uncached one, shared by a pipeline. A turn at a busy node waits for the last one's commit.
