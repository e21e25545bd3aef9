# Destroying a session dropped a commit, and applied the write behind it

**Found by** the tester of the clients and connectors.

**How it showed.** With `AsyncClient`, a block was committed with a read unanswered, a set followed, and the session was destroyed. Only the set applied.

**Cause.** A callback sends such a commit, and a session that is let go ran none. [The earlier fix](commit-overtaken.md) was in the blocking client alone.

**Fix.** A block makes its calls through `AsyncSession::lasting()`, which is called back even then, and the block itself keeps quiet towards the program. Both clients use that, and the blocking client's own remedy is gone.
A commit's place counts as a write when the session is let go, so a session that has yet to open carries it out, and a lock call ahead of it goes on waiting.

**Test.** The `LettingGo` tests, in `tests/unit/client/callbacks_test.cpp`.

**Cost.** One more allocation for each session, and for each read of a block. Like any other call, such a commit now has 1 s to finish once its `Client` has ended.
