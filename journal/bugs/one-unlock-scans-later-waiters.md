# One unlock froze all three servers

**Found by** the tester of the core. 0.6.0 has it too.

**How it showed.** One session held `^PAT`. 2,000 waited for it shared, and then 3,000 for lists of 16 charts. The unlock stopped every write for 10 s, through 9 changes of leader.

**Cause.** For each woken reader, `any_wait_ahead` visited the queue of every awaited name below `^PAT`, to find that all had come later. A restart did the same, and `heir_to` had such a search too.

**Fix.** `QueueHeads` keeps the awaited names in a tree whose nodes know the earliest ticket of their branch, so a search meets only queues with an earlier wait. The bystander now waits 10 ms.
Three more searches of the kind were shortened:

- A holder that locked again above its waiters visited each queue, to find that it waited for the holder.
- A wait that had found nobody ahead searched again whenever it was woken, though nobody can join ahead of it.
- Each shared grant went through all the overruled marks of expiry below it, up to 100,000. The answer is now kept until a mark changes.

No outcome changes, in any format. The same queues count in the same order, and the steps that are rationed are the same.

**Tests.** `LockCrowds.*` count the work, and each part of the fix has one that fails when that part is taken out. Once, the old and the new table were given 1,200 random runs of 3,000 steps in formats 1, 3, 4 and 5,
with up to 100 sessions and restarts at different points. Answers, grants and stored rows were the same.

**Cost.** A tree node for each awaited name, and an erase and an insert when a queue's head changes.

**Rejected.** A set of waits for each ancestor takes up to 31 entries a name. Remembering the earliest ticket below a name goes stale with every wait that ends.

Readers that each looked at every earlier list were [mended later](readers-pass-every-list.md).
