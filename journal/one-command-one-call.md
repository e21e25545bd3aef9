# One M command is one call

**Problem.** The engine makes some commands of several references, and each became a call. So [a large `MERGE`](bugs/merge-from-variable-half-applies.md) or [a refused one](bugs/refused-merge-half-applies.md) left a part, [one into a variable](bugs/merge-to-variable-is-torn.md) was torn, and [`SET $PIECE`](bugs/set-piece-loses-update.md) could undo a write.

**Rule.** The library learns where a command begins and ends. Its reads are of one instant, and its writes apply together.

## A `MERGE` into a variable

| Option | Why, or why not |
|---|---|
| Take a snapshot at the engine's second read | The first node has been handed over by then, and may be gone. |
| Take one for every `MERGE` | A large copy within Larch would open a view and fetch pages that it never uses. |
| **Ask the engine what the destination is** | Chosen. The probe finds the word in which it notes its operands. |

A run or a transaction checks its pages anyway. Outside those, several pages are checked as a transaction's reads are, and only a conflict takes a walk.

## `SET $PIECE` and `SET $EXTRACT`

The engine gets the node, runs one of six operations, and sets the result.

| Option | Why, or why not |
|---|---|
| Send Larch's own set piece | It counts bytes, and `$EXTRACT` in UTF-8 doesn't. A commit with more than eight takes another trip. |
| Take any get and set of one node for such a command | `set x=^A,$piece(x,"^",2)=1,^A=x` must write `x`. |
| **Set on condition of the old value, and else run the operation again** | Chosen. The engine stays the only judge of what the command means. |

The compiled code shows which is which. A variable's splice writes straight into the variable, and a node's into a temporary, which the set is then given. [So does an indirect variable's](bugs/indirect-piece-stores-wrong-record.md), so the set must also come from the very next operation.

**What failed.** The hooks were first put in the engine's table as the library loaded. The engine then replaced some of those entries for its character set, so `$PIECE` with one character was atomic and `$EXTRACT` was not. The test has every form for that reason.

If the probe finds none of this in some build, these commands stay as they were there. Only GT.M was at hand to try.
