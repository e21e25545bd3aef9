# A load after following had begun undid the site's updates

**Found by** the tester of the manual's cautions.

**How it showed.** The first extract was loaded again. It and `--to-end` exited 0, with an old value and a killed node
in the cluster.

**Cause.** Neither command knew of the other.

**Fix.** A load refuses while `^%larchFollow` says that a move is under way. It holds a shared lock on that name, which
a follower needs until its first batch is stored, so following can't begin during a load either.

**Tests.** `test_a_load_is_refused_from_the_first_batch_to_the_end` and `test_following_does_not_begin_during_a_load`.

**Cost.** Three more calls for each load. A load is let through beside a position that 0.8.0 wrote, since that move may
have ended long ago.
