# Lock queues: one watch a waiter, and cycles through queue order

This is the table of formats 1 to 5. [Another](lock-table.md) has replaced it.

**Problem.** A file's header lock can have hundreds of waiters, and each unlock runs on the thread that applies
every write. Lists, subtrees and the rules for passing mean that the next to go is not simply the head of one queue.

**Options for waking.** Look again at every waiter that overlaps the freed name, which is linear in the queue (not
built). Or have each waiter watch just one thing that is in its way, by preference the waiter just ahead, and look at
it only when that goes. I built the second. Watches are not stored, and which obstacle is watched decides nothing,
because woken waiters are always examined in order of arrival. With `bench/apply` on a busy machine, 10 waiters gave
364,000 handovers/s and 5,000 gave 182,000.

**When to look for cycles.** The plan was to search after grants too. That is needless. A session that is granted a
lock waits for nobody, and a waiter's holds can't change, so the edges between two waiters are fixed and only a new
wait can close a cycle. The model test checks after every step that no cycle is left. The search runs backwards, from
the new waiter to those who wait for it: forwards, every newcomer to a long queue would walk all of it.

**Cycles through queue order.** Either fail a wait or bend the order. Failing is simpler, but it gives a deadlock error
to programs that have none. The sole shared holder of a name would get one on asking for it exclusively, merely because
a writer and then a reader had queued. So a wait on such a cycle is excused from queue order, and `deadlock` means a
true ring of holders. The cost is that the excused wait may pass others that were not on the cycle.
