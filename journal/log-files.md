# How the log reaches the disk

**Problem.** A lone durable set has about 400 µs to spend from end to end, and the sync is the largest part. The log
must also tell a torn last write, which is normal, from damage, which must never be skipped.

## The sync

`storage_bench sync`: 4,000 writes of 4 KiB each way, taking turns, on ext4 over a virtual disk. The machine was busy
(load 28 on 32 cores).

| Way | p50 | p99 |
|---|---|---|
| Append, `fdatasync` | 294 µs | 884 µs |
| Overwrite, `fdatasync` | 159 µs | 516 µs |
| Overwrite, `O_DIRECT`, `fdatasync` | 135 µs | 434 µs |
| Overwrite, `O_DIRECT` and `O_DSYNC` | 135 µs | 425 µs |
| The whole of `Log::write`, 100 bytes | 139 µs | 450 µs |

So segments are written once with zeros, or recycled, and then overwritten. We expected `O_DSYNC` to win by saving a system
call. It didn't, so we kept `fdatasync`, which anyone can see with `strace` and which tests can make fail. `O_DIRECT` has a
second use: after a failed sync, a restart reads what the disk holds and not what the page cache remembers.

A background thread prepares the next segment. If it is late, the current one grows, at the first row's price. Waiting
for it would have stalled commits behind 32 MiB of zeros.

## Torn or damaged

With a checksum on each entry, a power cut can keep a later entry of a group and lose an earlier one, which looks just
like damage. So the unit is the group: one frame for each sync. A bad frame with a good one after it can then only be
damage. The price is that reading one old entry reads its whole frame.

A recycled file is full of frames that were once good, and a user's value could be shaped like one. A random salt for each
use of a file rules out both.

We considered padding each frame to 4 KiB, so that no synced block is ever written again. That makes a lone set's log
some thirty times its size, and wasn't built.

One case can't be decided from the file: the last frame was synced and acknowledged, and then damaged. It looks torn.
Raft's witness catches it within one boot, and after a reboot the server is unverified anyway.
