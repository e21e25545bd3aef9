# A race between threads opened a Python block that was no transaction

**Found by** the tester of the clients.

**How it showed.** One thread's block opened and ended while another's was opening. That one raised, and its write applied.

**Cause.** `BlockOpener._prepare` looked three times for an open block, and could give an outermost level the session's plain handle.

**Fix.** It looks once, and `Seat.admit` refuses the level if that has changed. The tester's lead was true too: a helper thread's write could land in the next try, or in an inner block that was then undone. Each level now has its own native handle, which is shut unless the level is innermost. That is tested in the native call, where no other thread can run. Another thread's refused write now fails every level.

**Tests.** The last four of `test_transaction_endings.py`.

**Cost.** One more native handle for each level.
