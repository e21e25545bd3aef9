# A blocking walk in Python took its place at its first step

**Found by** the tester of the native clients.

**How it showed.** A walk that was made before a kill gave no node. One that was made under a lock, and returned, showed the next holder's half-made edit.

**Cause.** `walk`, `children` and `items` were generator functions.

**Fix.** They open the walk when they are called. One that was made in a block and begins after it raises `Invalid`.
A loop that begins in a block reads the same nodes there too (walk-in-block-reads-late.md), or one that was made before the block would silently have stopped being a condition.

**Tests.** `test_a_blocking_walk_takes_its_place_when_it_is_made`, and the two after it.

**Cost.** A walk that is never looped over still reads its first pages. One that is made before a lock is taken is not covered by it, as in C and C++.
