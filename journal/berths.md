# One queue for a lock

**The problem.** A run that would hold a lock briefly waited as a claim, at the leader, so that a crowd could keep overlapping its turns. That was a second queue, and testers found that it had none of the first one's properties: [no order](bugs/later-calls-pass-claims.md), [no cancellation](bugs/crowd-ignores-timers.md), [no lasting deadline](bugs/lock-timeouts-start-again.md), [no listing](bugs/jobs-hides-waiters.md), and [a cost for every commit](bugs/waiters-tax-every-commit.md).

## Options

The first four rows are of throwaway patches, in the simulator. The time is for 400 sign-ons, from a long holder's unlock.

| Tried | Order | They drain in | A deadlock |
|---|---|---|---|
| Claims, with a *head* in the real queue now and then | Broken | Under 0.3 s | Found late |
| All take the lock itself | Kept | 2.1 s, and four stories of crowds fail | Not run |
| Later calls wait behind claims at the leader | Kept | 30 ms | Not found |
| Berths, faked by shared locks | Kept | 32 ms | Found |
| **Berths, as built** | Kept | 34 ms | Found |

Berths make order, timeouts, cancellation, failover, deadlocks and listings the table's. [The internals](../docs/internals/locks.md#berths) have the rules.

## Choices on the way

These were weighed by reading, and only the chosen one was built.

**A flag on `Lock`, and no third mode.** An old agent can't decode a new mode. It drops a new field, as a cluster in format 8 does, and the call is then for the lock itself. That is slower, but right, and needs no code: the reply has a fencing number, and the `LOCK` is simply granted.

**A berth is no hold.** As a kind of hold it would be on rings. If one owner took a name of a list for real, and asked for the next, the others' berths would make a false deadlock. So a session has a berth or a wait, never both, and a wait inherits the berth's ticket.

**The wait is inside the command.** The first plan was to wait at the checkpoint, just after the rewind, and to keep the claim. But no handler runs under a checkpoint, so the engine's timer for flushing a terminal would have cost a waiter its place, and the deadline would have had to be carried into the command. Now the command waits as any `LOCK` does, and a new run begins between two of its attempts. That costs one more try, and deleted the cut before a crowded lock, the hoped-for record's special case and both remembered deadlines.

**The leader orders the claims.** Berths that are granted together wake their owners in any order, so the first version of the design kept the queue's order only between batches. `BerthOrder` holds each claim until the earlier berths' have come, for 300 ms at most.

**A repeat goes straight to the queue.** FileMan asks again every 3 s. A `LOCK` for the names that have just timed out takes no checkpoint and makes no claim.

**Processes of 0.10.0** take the lock itself once they are told that it is taken. With the heads simply deleted, a crowd of them would have filled the real queue. `OldCrowds` keeps that answer back, outside the line, and can go with the next release.

## Costs

- A wait of over 300 ms costs two more trips and one more try. Shorter ones cost what they did.
- Format 9 has a table of berths, and a field in a wait's row.
- Until the upgrade is confirmed, or behind an old agent, a new process takes the lock itself, as in the second row above.
- If each of 200 users first locks the next record, and then the held header, they drain in 0.54 s. Their numbers are stale by then, so their turns can't overlap.

`Crowds.KeepTheirRunsBesideUsersThatAwaitTheirCalls` failed after this change, though no berth occurs in it. Its rate is about 5,700 or about 1,000, as the users who await their calls fall behind or get ahead. Four of 16 seeds failed before, and three after. To hold their locks back behind the chain would starve them, so it stands as it was.

## Mistakes

A `LOCK` that was taken for a repeat, and was none, began its run between two attempts, with its timeout already running. The simulator's new check of timeouts found that in 3 of 300 seeds.

The timeout now begins again after any run that a `LOCK` has ended. One path left the run open, and the command then went round for ever. No story took that path, but twelve of 500 random seeds did.
