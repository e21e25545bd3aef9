# An agent's restart lost a commit that was acknowledged

**Found by** the tester of the record.

**How it showed.** With servers 50 ms apart, an agent restarted while an M transaction committed beside a rival's failing write. In 3 of 12 rounds M went on as if it had saved, and the order never existed. No server failed.

**Cause.** The first copy of the commit met the rival's logged write, and was logged as a refusal. The rival then failed, so the second copy passed. Escrow noticed an earlier copy only by overlapping accesses, and a refusal has none. So it vouched for the second copy, which then applied as a repeat of the refusal.

**Fix.** `UnappliedAccesses` goes by session and number: a call gets no receipt until every earlier copy of it has applied, whatever that was logged as.

**Tests.** `UnappliedAccessesTest.ACallAwaitsAnEarlierCopyOfItselfThatWasRefused`.

**Cost.** One look in a hash table for each request while escrow is open.
