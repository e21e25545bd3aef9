# `SET $PIECE` undid another process's change of another piece

**Found by** a reader of the promises.

**How it showed.** Two processes each set their own piece of one node, with no lock. Each sometimes found its last value gone. A database file does the same, but Larch promises that each such command is atomic.

**Cause.** The engine makes it of a get and a set. Only a run that held both checked the get.

**Fix.** [One command is one call](../one-command-one-call.md). The set applies only if the node still has the value that was got. If not, the engine's own operation is made again on the newer one.

**Tests.** `test_no_splice_of_a_node_undoes_anothers`, for each form and both character sets.

**Cost.** None without a rival. An awaited one that meets a rival takes a turn, and three more trips.
