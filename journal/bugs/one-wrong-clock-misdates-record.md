# One wrong clock misdated the operators' record

**Found by** the tester of the operator's tools.

**How it showed.** With the leader's clock an hour slow, `sessions end` was dated an hour early, and `history --admin --since` hid it.

**Cause.** `Scribe` read the server's own clock.

**Fix.** Every line is dated by `WallClocks::date`, which is the voters' middle clock. A follower knows only its own and its leader's, so if those disagree it takes the one that is nearer to the log's last sure stamp.

**Tests.** `test_one_wrong_clock_misdates_no_operators_action`, for a leader and a follower, fast and slow.

**Cost.** A server's core decodes two more entries a second.

**Limits.** A server that has heard no other for five minutes, or since its start, has only its own clock. With two that disagree and no sure stamp since its start, it takes the later.
