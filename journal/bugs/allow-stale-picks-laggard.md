# A backup kept to its last source, however unfit

**Found by** the tester of the operator's tools, and the tester of a site's upgrade, FileMan and certificates.

**How it showed.** `--allow-stale` copied a server that had been down, though a newer one answered. Nightly backups failed while the last source was cut off, or was copying the leader's store.

**Cause.** The last source outranked any lag, and no second server was tried.

**Fix.** The servers are ranked by how far each can get, which without a leader is where it stands. If one gives no checkpoint within the patience, the next is tried. Ranking by lag beside a leader was rejected: a moment's lag would then cost a full copy.

**Test.** `test_a_stale_backup_is_of_the_server_that_is_furthest_along` and `test_a_backup_turns_to_another_follower_if_the_last_source_has_nothing_to_give`.

**Cost.** A backup that no server can give fails after the patience for each, and not for one.
