# A large `MERGE` from a variable applied in part

**Found by** the fixer of [`MERGE`](k19-merge-is-single-sets.md), and shown by a tester.

**How it showed.** A machine died in `MERGE ^LAB(7)=results`, of 20,000 nodes. 8,192 of them stayed.

**Cause.** The library sent a group for each 4,096 nodes or 2 MiB.

**Fix.** [One command is one call](../one-command-one-call.md). The sets are gathered, and sent as one transaction in parts.

**Tests.** The case of 20,000 in `test_a_process_that_is_killed_in_a_merge_leaves_no_part_of_a_copy`, and `test_a_large_merge_that_fails_at_its_last_node_leaves_nothing`.

**Cost.** The library holds up to 80 MiB of the copy.

**Left.** Beyond 262,144 nodes or 80 MiB it is several transactions.
