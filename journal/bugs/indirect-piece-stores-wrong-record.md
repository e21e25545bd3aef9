# After `SET $PIECE` of an indirect variable, a plain `SET` stored another value

**Found by** the tester of [one command as one call](../one-command-one-call.md), which caused it.

**How it showed.** `set @A@(0)=^ORD,$piece(@A@(0),U,2)=x,$piece(@A@(0),U,3)=y,^ORD=@A@(0)` lost the second piece, with one process and no fault.

**Cause.** An indirect variable's splice also leaves its result in a temporary. A later set of the node that was last got, from that same temporary, was taken for the splice's own. I had seen that case, and wrongly judged that the temporaries would differ and that it needed a rival.

**Fix.** The set must come from the operation that directly follows the splice, as the return address on the stack shows.

**Tests.** `test_a_splice_of_an_indirect_variable_changes_no_later_set`, which compares 96 forms with a database file.
