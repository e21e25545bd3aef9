# Reading one's own set pieces expired every session of the process

**Found by** the tester of the clients.

**How it showed.** A transaction set 90,000 pieces of a 450 KB value, and read it. Another session of the process lost its lock.

**Cause.** The read worked through all the pieces in one go, under the mutex that renewals need.

**Fix.** [The cost of such splices is now bounded](small-transaction-over-limit.md), so a read copies at most 12 MiB. The rest are worked out one by one, each in its own call.

**Tests.** `test_set_pieces_are_put_off_only_while_they_are_quick_to_work_out`.

**Cost.** As there. A block's other work is still done under that mutex, bounded by the size of a transaction.
