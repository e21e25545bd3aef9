# `init --id` on a new disk hid the loss of the old one

**Found by** the tester of the manual's warnings.

**How it showed.** With one other disk empty, the cluster elected a server that was behind, and served an old value.

**Cause.** A formed folder counted as one that had lost nothing.

**Fix.** A first election needs every founder's vote. So a server that has never voted, and meets a leader or a longer
log, marks its disk as having lost data. The same holds for a folder that is restored again. `init` asks nobody, since
the others may be off just then.

**Tests.** `test_a_folder_that_is_formed_again_counts_as_a_lost_disk`.

**Cost.** None.

**What went wrong first.** 9 of 4,000 simulated seeds failed. Simulated founders begin verified, and so could elect
without one of them, as real ones can't. They now begin with that vote too.
