# M's `MERGE` can leave part of a copy

**Open.** **Found by** the developers of the GT.M connector, who put it in the manual.

**How it shows.** A `MERGE` that ends midway keeps the nodes that it had copied. A crash of the program, an expired session or an error at one node ends it so. A failover only delays it.

**Cause.** GT.M sends a `$QUERY` and a set for each node. Each request is whole, and Larch's own merge is atomic, but the engine never asks for one. A local GT.M file behaves alike.
Still, a programmer who reads that a merge is never half-applied will think of this command.

**Test.** `test_a_merge_that_ends_midway_copies_nothing`, an expected failure. It ends the command with a key that is too long, since a kill would be a race.

**On the port no fix is possible.** GNP has no message for a merge, and nothing marks where its sets begin or end.

**In the library one is.** The probe already finds the engine's function for `MERGE`, for [the guard on interrupts](bug-interrupt-reruns-merge.md). It would also have to find the two saved operands.
Between globals in Larch, the library would then send one merge, skip the engine's loop, and set the naked indicator as the engine does. From a local variable or file it would gather the sets into one atomic group,
and refuse a copy that is too large for one. That last part would stop programs that work today. It was not tried. Until then the call-out `merge` is atomic.
