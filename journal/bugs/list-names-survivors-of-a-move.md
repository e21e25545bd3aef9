# A promotion in the middle of a move listed a write that had survived

**Found by** the simulator's new check that no write is both kept and listed, in 3 of 150 broken moves.

**How it showed.** An old server listed a write that the promoted site had.

**Cause.** A server asked for survivors only if its own log said that the heirs might have kept deposits. It judged that
by whether the new leader had a vote, and in a move another heir may have had one first.

**Fix.** Every returning server asks.

That mended only one of the three. In the others, the simulator had left the kept log behind, and only a server's own log
says which call made a change. It now copies that. A real server lacks it only if it ran 256 MiB past the parting, or on
a full disk, and then lost its kept log. Its list used to name survivors in silence, and [now names none](short-log-lists-survivors.md).

**Tests.** `KeeperFarBehind.AsksThoughItsOwnLogShowsNoKeeperAmongTheHeirs`, and those seeds, as `MidMove`.

**Cost.** One call to the leader before a list is made.
