# Copies of a subtree starve its writers

**Found by** the tester of the core.

**How it showed.** Twenty terminals kept merging a template of 20,000 nodes. A block of 500 sets in it, and a kill of it, both raised `OutcomeUnknown` after 30 s, while about 900 later merges went ahead.

**Cause.** Nothing remembered a request that running merges had refused. New jobs began during its client's pause, each with nothing copied. A merge that overlapped the copies, or waited for a place, starved likewise.
So could a merge whose source was being checked, since each small merge into that source sent the check back.

**Fix.** From format 5, refused requests join a stored [queue](../../docs/internals/state-format.md#large-merges) (`MergeQueue`). A merge that would become a job gives way to writers ahead of it, and to the oldest merge.
Nobody gives way to a later request, so none wait for each other. The claim of a verdict is never held back, since it has a place that the oldest merge may need. A small merge sends a check back only for a key that won't fit.
The block and the kill now take 0.5 to 0.7 s, and 3.3 s beside 100 terminals.

**Tests.** `MergeQueue.*`. Six of the eight fail without the fix. The other two guard the rules of format 4 and the check.

**Cost.** A large merge waits behind a refused kill or group that it overlaps, and for 3 s if that one's client dies. The outline of a group with over 16 spans also covers nodes between them.
Single runs of 10 s on a busy machine, with terminals that never pause:

| Terminals | Nodes | Merges a second, before and after | Longest wait, s |
|---|---|---|---|
| 100 | 2,000 | 257, 258 | 4.4, 4.1 |
| 20 | 20,000 | 31, 37 | 4.4, 3.3 |
| 30, with one destination | 2,000 | 132, 102 | 4.0, 2.4 |

**Limits.** A client that needs over 3 s to send its request again loses its place each time. Beyond 1,024 waiting requests, the order in which the others join is chance.

**Rejected,** without a trial: strict order among all merges. Each would have to wait out the pause of the client before it, which allows only five to ten a second.
