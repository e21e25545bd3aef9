# A commit in parts dropped the sums of its adds

**Found by** reading the code, and reproduced by its fixer.

**How it showed.** After `add` and `increment` in one block, `block.sums` had both sums. With 5,000 sets beside them it had only the increment's, so `sums[-1]` was another node's.

**Cause.** The state cleared the sums of every commit in parts, since 262,144 of them don't fit in a reply.

**Fix.** From format 7 it gives them whenever the adds apply in the commit's own entry: up to 1,024 adds, set pieces and set extracts. Beyond that they are still left out, which [the manual](../../docs/transactions.md#conflicts) now says.

**Tests.** `test_the_sums_of_adds_follow_those_of_increments_whatever_else_is_written`.

**Cost.** A commit in parts waits like a group of increments while unconfirmed replies fill their room.

**Guessed wrongly.** The clients' references say that an add has no sum, so we first meant never to give one. But the fault rig's own clerk relies on it, and so may others.
