# Short requests hid much work

**Found by** the tester of heavy use and the tester of the state machine and the store.

**How it showed.** A burst of 2 KB groups that padded or tested 1 MiB values stopped all writes for 145 s. One group of 4,000 `exists` conditions beside such values, or one block
that listed 3,000 of them, held the applying thread for up to 2 s and changed the leader.

**Cause.** The scout weighed neither padding nor the values that `has_value` read. Nothing bounded the sum of weights under `kHeavy`, and a request that waited at the gate counted
as applied. The state machine metered only gets and answers.

**Fix.**

- `UnappliedWork` sums heavy, light and unweighed work from `LargeWrites` until it applies, and each sum has [a bound](../../docs/internals/network.md#full-queues). So ordinary increments and conditions still skip the scout.
- The scout tests conditions. If they are costly, the leader logs its findings for those that no write has touched since (`Findings`, `Advised`), and no replica reads them.
  That leans on `WriteHistory`, as cache fills do. Scouts now read through `LiveTree`, and wait for `WriteBehind`'s batch, since an answer depends on them.
- Only four scouts at a time go on past 256 KiB, so a flood leaves threads for ordinary saves.
- The state machine meters cursors and updates too, from format 5.
- Padding doubles instead of going byte by byte. A value of 32 KiB or more gets a block to itself, so a get of a short neighbour doesn't unpack it.

**Tests.** `HiddenWork.*` in the simulator and the unit tests, `WriteBehind.AScoutSeesEveryEarlierWrite`, `LargeNeighbours.*`.

**Cost.** A hop between threads for increments and conditions beyond the window. A group with costly conditions gets no escrow. A new leader logs no write until its first entry has applied.

**Rejected.** A meter alone refuses blocks that the documents allow, and misses a seek that lands beside a large value. No replica can count that, since each has other blocks.

**Wrong guess.** I first left every touched condition to the applying thread. A group that tested 4,000 keys just after setting them still stalled it for 2 s, so now the scout goes again.
A write that comes between the scout's return and the log still leaves its conditions to that thread.

Kills of missing nodes have [their own entry](kills-unpack-large-neighbours.md).
