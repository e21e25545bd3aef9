# Work that a request's size doesn't show

**Problem.** The state machine bounds its work by counting nodes, and every replica must count alike. But RocksDB steps over deleted keys one by one, and each replica has different ones.
[The remembered gaps](deleted-keys.md) cover 512 long runs, and not 20,000 charts with a short run in each. A merge or a group of range conditions through a million such keys held up every write for up to 450 ms.
The case `deleted_keys` of `bench/stalls` shows it.

| Option | Verdict |
|---|---|
| Stop a step after so many deleted keys | Wrong. Replicas would stop in different places. |
| Remember more gaps | Not built. Every write that cuts one copies the list. |
| **The leader sends a scout through the range on another thread, and logs the request afterwards** | Chosen (81f49ca). The store keeps the runs that the scout crossed for at least 10 s, and the applying thread jumps them. No answer depended on it until [0.7.0](bugs/uncounted-work.md). |

The price is one hop between threads for each merge, range condition, set piece and set extract, and only that session waits for it.

**A jump isn't free.** It costs five times a plain step, so three hurried steps of a merge still took 87 ms. A stretch that its scout found slow is now copied one step at a time (7908bfb).

**The same scout weighs short requests.** A set extract on a 1 MiB value, a merge of one, or a group of many conditions is a few bytes in the log and milliseconds to apply. 160 of them held up a bystander for half a second.
Those that weigh over 256 KiB now take turns with large writes (8f1e6a5). The case is `large_edits`.

## Found in the same search

These were found under `large_values` at ten times its size, whose bystander waited up to 108 ms, and by reading for work that grows. They were not timed apart.

| Cause | Change |
|---|---|
| Under large writes each byte of the log was written twice, first as zeros | Zeros are written slowly, and a spare is used as it is once the log has outrun it (c739a89). |
| A sync of the log waited behind whole tables | Each table has at most 1 MiB queued at the disk (c739a89). |
| Segments retire in bursts, and only one was kept, so seven of eight were freed and filled again | Up to eight wait to be reused (11684c0). |
| A window of 16 MiB kept small calls behind 60 ms of pieces | Beyond 1 MiB the window grows only to fill the link (11684c0). |
| Dropping a lost agent's 60,000 ranges held the leader's loop for 76 ms | They go in rounds (d66b25b). |

I suspected the first two of slowing small writes, and was wrong. With 1,024 sessions, in three sets of interleaved trials, c07847d made 222,000 to 237,000 sets a second.
With both changes that was 228,000 to 233,000, without the first 222,000 to 238,000, and without the second 217,000 to 237,000.
