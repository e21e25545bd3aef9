# M's `MERGE` left part of a copy

**Found by** the developers of the GT.M connector. A crash, an expired session or an error at one node kept the nodes before it. It also failed if the node *after* its source was too long for GT.M.

**Cause.** GT.M sends `$DATA` of the source, and then a `$QUERY` and a set for each node. It stops at the first node outside the source, whose value it is sent too.

**Fix.** The library wraps the operation, and reads its operands from those requests. The first set, less the subscripts below the source, is the destination. It sends one merge, and says that no node follows.
Sets from a variable or a file are gathered into an atomic group. That is sent inside one more `$DATA`, since only a reply can raise an error. The node after the source comes with no value.

**Test.** `tests/process/gateways/test_gtm_merge.py`.

**What stays.** A copy from elsewhere of over 4,096 nodes or 2 MiB takes several groups. A local file leaves a part at any size (`test_on_a_local_file_it_leaves_a_part`), and a refusal would stop programs that work.
Without the library no fix is possible: GNP has no message for a merge, and nothing marks where its sets begin or end.

**Cost.** Ctrl-C can't end a merge within Larch, which is one request. With deferral that request is awaited.

**Wrong guesses.** The operands need no probe. And a long jump doesn't mean that the command has ended, as the engine also jumps to read a local file again. Dropping the gathered sets there would lose them, so after a jump the library looks for the command on the stack.
