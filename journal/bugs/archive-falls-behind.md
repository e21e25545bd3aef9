# The archive fell behind with no fault

**Found by** the tester of the operator's tools.

**How it showed.** At under 3,000 writes a second, read from the escrow's keeper, the archive's age grew to 9 s in 24 s.

**Cause.** The archive guessed at a backlog from the payload in a reply, but the server cuts a reply by bytes of its file, and a keeper's file is half deposits. So a full reply never
looked full, and the archive slept after each.

**Fix.** The reply says whether the server has more, and the archive then goes on at once. Under the same load its age was 0.3 s.

**Test.** `APieceOfTheLogSaysWhetherThereIsMoreAndEndsWithANewPayload`.

**Cost.** The answer to `log_read` has changed. Gathering several replies into one append would save syncs, but was rejected: entries would wait in memory just when the cluster fails.
