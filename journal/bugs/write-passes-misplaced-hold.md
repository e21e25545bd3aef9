# A write passed a `hold` that was refused outside a block

**Found by** the tester of the clients and connectors, by reading.

**How it showed.** `larch_hold` on a plain session failed as `invalid`, but nothing stopped the writes pipelined behind it.

**Cause.** It failed before it entered the session's queue.

**Fix.** It fails in its turn, as any lock call does.

**Tests.** `a_hold_keeps_a_transaction_from_anothers_lock` in `c_api_check.c`.

**Cost.** None.
