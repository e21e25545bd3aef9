# Without the right to read `^%`, it seemed absent

**Found by** the tester of rights and the feed.

**How it showed.** An agent with only `--read ^DRUG` got no value and a `$DATA` of 0 for `^%`, which existed.

**Cause.** Clients read `^%` to learn whether a session lives, so the servers answered those two reads falsely.

**Fix.** Clients now get `^%larchFollow`, which any agent may, and mark their reads as meant. Such a read of `^%` is denied and recorded. Programs of 0.8.0 still get the old answer, since they could not connect otherwise.

**Tests.** `test_the_global_named_percent_is_denied_as_any_other`.

**Cost.** Two bytes in each message of reads.

**Weighed.** Taking `denied` as a sign of life, as the finder proposed, would have put a refusal in the record at each connection, and shut out every old Python program behind a limited agent.
