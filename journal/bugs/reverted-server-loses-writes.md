# A server that is put back with its witness loses a write (open)

**Found by** a tester, from the known issues.

**How it showed.** Servers 1 and 3 acknowledged 5 mg while 2 was away. Both failed, and 3 was put back to a snapshot of its
disk and its witness, as one of its memory would do. Servers 2 and 3 then served 10 mg, even to the session that had saved.

**Cause.** The witness is the only proof that a disk is current.

**Not fixed,** and not yet tried. No server that is left has the write, so only a refusal is possible. An agent could name
the last position that it was answered at as it attaches. A leader would then need the end of every earlier term, and an
answer from escrow has no position that a later leader keeps.

**Test.** `test_no_agent_is_served_from_before_what_it_has_seen`, an expected failure.
