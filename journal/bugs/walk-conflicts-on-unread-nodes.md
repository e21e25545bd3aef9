# A walk in a transaction conflicted with writes that it had neither read nor crossed

**Found by** the tester of the clients.

**How it showed.** Listing ten charts conflicted with a field inside one. Taking only the first conflicted with an eleventh.

**Cause.** A page of children counted as all their subtrees, and a page counted whole.

**Fix.** A walk's page of children counts as an `order` does, with each child's own node. Python and `Walk::next` say how far they have got, and the last page is cut there. C hands out whole pages, so those count whole.

**Tests.** `test_a_walk_conflicts_with_just_what_its_loop_has_seen` and `BlockingClient.AWalkGivesNoNodeThatItsCommitDidNotVouchFor`.

**Cost.** In a block, each node of a walk takes the client's mutex. A C++ walk now fails at once after its block's end. After a failover, the proof still tests whole pages.
