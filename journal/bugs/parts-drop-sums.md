# A commit in parts dropped the sums of its adds

**Found by** reading the code, and reproduced by its fixer.

**How it showed.** After `add` and `increment` in one block, `block.sums` had both sums. With 5,000 sets beside them it had only the increment's, so `sums[-1]` was another node's.

**Cause.** The state cleared the sums of every commit in parts, since 262,144 of them with their keys don't fit in a reply. 0.8.0 does so too.

**Fix.** From format 7 it gives them. At first it did so only if the adds applied in the commit's own entry, which is up to 1,024 of them. Those that are [worked out ahead](k19-large-transaction-stops-writes.md) now leave their sums in memory. A server that has restarted since works them out again at the commit, as the nodes are unchanged. The reply leaves out their keys, which the client knows.

**Tests.** `test_the_sums_of_adds_follow_those_of_increments_whatever_else_is_written`, `test_very_many_adds_give_their_sums_and_meet_no_conflict`, and in `CommitInParts`, `GivesTheSumsOfAdds...` and `ChangesNothingIfNoReplyCouldHoldItsSums`.

**Cost.** A commit in parts waits like a group of increments while unconfirmed replies fill their room. One whose sums pass 15 MiB fails as `limit`, which takes over 240,000 of them, averaging 57 characters or more. A server that restarts amid the parts reads all their nodes in the commit's entry.

**Guessed wrongly.** The clients' references say that an add has no sum, so we first meant never to give one. But the fault rig's own clerk relies on it, and so may others.
