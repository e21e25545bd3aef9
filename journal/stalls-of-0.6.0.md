# Heavy uses beside a bystander, on release 0.6.0

These are the full tables behind [the summary](past-figures.md#heavy-uses-beside-a-bystander). [Those of 0.5.0](stalls-of-0.5.0.md) show what came before.

The figures below are from a 32-core virtual machine that was busy with other work (load 20 to 40). Each is one run, or a range of three unless it says otherwise.
At ten times, `listings`, `large_values`, `thin_servers` and `chart_merges` ran on a machine of that kind with no other work.
No leader changed but the distant one. **Bold figures miss the limit.** Each of those was a rare wait, in a run whose p99 was under 70 ms, and its cause is not known.

## Links and large values

[The network](../docs/internals/network.md#thin-links) says how small calls pass large ones. A proxy makes the thin and long links, and its queue has no end.

| Case | At its size | Longest wait, ms | At ten times | Longest wait, ms |
|---|---|---:|---|---:|
| `large_values`, the bystander on another agent | 16 writers of 1 MiB | 58 | 160 | 67 to **107** |
| The same, on the writers' agent | | 48 | | 67 to **108** |
| `thin_clinic`: 5 Mbit/s and 10 ms, shared with the bystander | 1 MiB written and read | 83 | Ten times over | 87 |
| `thin_servers`: the leader has 40 Mbit/s, so the link needs 797 ms | 2 groups of 1.9 MiB | 762 | 20 | 806 to 812 |
| `distant_leader`: 300 ms from its followers, until it gives way | One election | 1,161 | | |
| The same server, as a follower | | 15 | | |
| `odd_names`: one name takes 30 s, and the others' first addresses are silent | The first write comes after 0.28 s | 7 | | |

A large call on a thin link took at most 1.2 times its time on the wire.

## Merges and kills

[Big trees](../docs/performance.md#large-kills-and-merges) says how this work is bounded.

| Case | At its size | Result | Longest wait, ms |
|---|---|---|---:|
| `save_during_merge` | Saves of five calls, with no merge | Median 2.9 ms, longest 9 | 7 |
| | The same, in the source and the copy of a running merge of a million nodes | Median 3.5 to 3.7 ms, longest 12 | 6 |
| | The copy is killed at once | 1.2 ms | 5 |
| | The source is killed at once | 1.7 s | 21 |
| `chart_merges` | 40 terminals each kill, merge, edit and read 2,000 nodes once a second | p99 43 ms; with 1,000 nodes, 41 | 32 |
| | The same with no pause | 642,000 nodes copied a second; with 1,000 nodes, 826,000 | 38 |
| `many_kills` | One group kills 4,000 subtrees of 900 nodes | | 37 |
| | A pipeline kills them | | 14 |
| `scratch_tables` | Subtrees of 3,000 nodes come and go for a minute | 4 fewer tables than at first | 55 |
| `huge_kill` | 20 MB of 200, and then the rest | The space is free within 3 s of the second | 60 |

| Case | At ten times | Result | Longest wait, ms |
|---|---|---|---:|
| `save_during_merge` | 10 million nodes | Longest save 10 ms, with or without the merge. A kill of the source takes 18 s. | 7, and 27 during that kill |
| `chart_merges` | 10,000 and 20,000 nodes, once a second | | 27 to 45 |
| | The same with no pause | 551,000 to 785,000 nodes copied a second | 27 to 38 |
| `many_kills` | 4,000 subtrees of 2,000 nodes | | 32 |
| `scratch_tables` | 15 minutes, with `--scale 15` | 5 more tables than at first | **167** |
| `huge_kill` | 200 MB of 2 GB, and then the rest | The space is free within 10 s of the second | 22 |
