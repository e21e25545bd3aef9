# Many locks at once

This is the table of formats 1 to 5. [Another](lock-table.md) has replaced it.

**Problem.** Several legal uses of locks stopped the applying thread for seconds. `bench/stalls` reproduces them beside a bystander. These are single runs on a busy
32-core machine (load 20 to 60), so they show orders of magnitude.

| Longest wait of the bystander, ms | 0.5.0 | Now |
|---|---:|---:|
| Six sessions with 20,000 long locks each expire | 1,939 | 27 |
| The same sessions unlock all | 941 | 27 |
| 200,000 locks expire | 784 | 18 |
| 6,000 sessions with 10 locks each expire | 222 | 31 |
| 100 sessions retry a shared lock above 200,000 locks | 2,360, and two elections | 12 |
| `larch top` in a leak of 200,000 | 316, and no list | 25 |
| 2,000 sessions call `to_dict()` | `LimitExceeded` | 34 |

## Freeing

| Option | Verdict |
|---|---|
| Make removal quicker | A constant factor can't bring 2,000,000 locks under 100 ms. |
| Release a few in each entry, and treat the rest as held | After an acknowledged unlock-all, a try could still fail, which is not linearizable. |
| Count each session's locks in every ancestor, so that a dead session is skipped whole | Every lock would pay for each of its subscripts, for the sake of a rare event. |
| **End them at once, and remove them in steps; what is left delays a call and never fails it** | Built. |

The steps are paid for by cluster time, not by entries. A busy leader makes thousands of entries a second, so a share for each would fill the applying thread, and a
new kind of input would need a driver in the leader. The price is that a lock on the ancestor of 2,000,000 freed locks waits about 20 s, where it used to stall everyone for 10.

The obvious way to serve waiters first is to remove the holds that have watchers. But which obstacle a wait watches differs after a restart, so replicas would have granted
in different entries. A stored cursor goes round the waits instead. `MassFreeingReplicas` compares a replica that restarts after every entry with one that never does.

Taking over a name erased every mark of expiry below it, up to 100,000. Now a newer mark overrules older ones below it, and 64 are erased each time.

## The search for deadlocks

It asked each hold in the way whether its session waits. It now walks the shorter list: those holds, or the sessions that both hold and wait. The backward search from a
nested wait walked the whole queue of the outer lock. A forward pass over names now comes first, and shows without any queue that no cycle is possible, unless the
names lead back to the caller's locks. The exact search is unchanged behind it, so old logs replay to the same answers. The `nested_waits` case showed no stall at 1,000
sessions in 0.5.0 either; the gain there is in counted steps, from a thousand to under 50.

A thousand sessions that retried together still looked at each other, for a p99 of 64 ms. A session whose locks nobody waits for now skips the search: 3 to 12 ms. Two of six runs still had one wait over 100 ms,
at loads of 40 to 75, and I did not find its cause.

## Restart

With 2,000,000 locks a restart took 17 to 20 s, and 60% of it went into inserting journaled rows into two trees in random order. The journal was that long because a fold
wrote one row for every four changes, and so fell behind a flood of new rows. Its table of changed rows also doubled in one step, which was the likely cause of a
143 ms stall. Folds now keep up, and rows are merged into a sorted vector: 5.3 s, and 52 ms.

## Views

A first view now waits for room, and the room is eight times larger. A session that has one already is never made to wait, since nested walks could then all wait for each other.

## Sessions

60,000 sessions that lapsed in one entry stalled the others for 160 ms. A lease may always last longer than promised, so an entry now ends a bounded number, again paid for by cluster time.

## Left as it is

A leak's expiry can push older warnings out of the 100,000 that are remembered. Warning for their whole global instead would have gone on until somebody locked that global.
