# A call that was told `expired` survived a promotion, and its re-entry was listed unmarked

**Found by** the tester of [the fix for retries](deposit-doubles-listed-transaction.md). 0.8.0 has it too.

**How it showed.** In 3 + 2, an agent on the second site's side of a split deposited an increment. The main site went on alone and expired the session, so the clerk entered the dose again. After a promotion the deposit had applied, and the list named the second entry with no `CHECK`.

**Cause.** A list is made of what the old site did, and that never carried out the call. The re-entry is in another session.

**Fix.** [An epoch now begins at a committed entry](../committed-epochs.md), and replays no deposit.
