# Deferred writes

A program that awaits each of 25 writes can't beat 25 trips. These are the rules by which it may run ahead, which were
written before the code. The choices and measurements follow them.

## The rules

**What is deferred.** A set, set piece, set extract, kill, zkill, unlock, unlock-all, or a group of such updates with no
condition. Deferral is asked for call by call, so a scope in one thread never weakens another thread's plain `set`.

1. The call is checked in the client. A bad one fails there and then, and harms nothing.
2. It is *accepted* if the session is `live`, every unanswered call of the session is itself deferred, and fewer than 16,384
   updates and 4 MiB are unacknowledged. Otherwise it is an ordinary call, and is awaited. That is the back-pressure.
3. Accepted calls are gathered into one command, `Batch`, with one request number. It leaves when it holds a real unlock,
   when any other call queues behind it, when it is full, or after 1 ms.
4. A `Batch` applies at one instant or not at all: its updates, and then its unlocks. So a holder's writes and its unlock
   cost one commit, and nobody gets the lock before the writes are on two disks.
5. If a `Batch` fails, for any cause but `retry`, the state machine stores the reply and ends the session as an expiry does.
   Nothing later of that session applies, even if it is already in the log, and its locks' next holders are told.
6. The *barrier* is answered in the client, once every earlier call is. It succeeds only if every deferred write of the
   session has been acknowledged. After a loss it fails for ever, and so does `close`.
7. Any other call waits its turn behind the batches: increments and lock calls travel with them, and reads follow their replies.
8. `give_up_after` never drops an accepted write, since the program has gone on as if it were made. The barrier ends as
   `outcome_unknown`, the writes are carried through, and a later barrier tells how they ended.

So what applies is a prefix of what the session did, each write once; no other session sees a write that is not durable; and
the only thing that is ever *told* is a barrier, or the answer to an awaited call, which covers all before it.

**Covered locks** are counted in the client, and may be answered while batches are unanswered, since no other session can
tell. Children that outlive their cover are really acquired by the `Batch` that unlocks it, at the same instant.

**Passing reads,** in listed globals. A read may be answered while only batches are unanswered:

9. It is answered from a *loan*: a copy of an agent's range for this session alone. The client applies its own updates to a loan as it accepts
   them. The agent revokes it, through the lease table, on a recall, a new attachment, an eviction, any other session's overlapping
   write, and any write of this session that is not a `Batch`. It lends no range that such a write is in flight for.
10. That needs the agent's cache lease and a `live` session. Otherwise the read waits its turn. Lock calls, increments and uncached
    reads never pass, and no read passes them.

Such a read sees every acknowledged write, and all the session's own. But it may take effect *before* the session's earlier,
unfinished writes to other nodes, as a processor's load passes its stores.

## One request for many writes

| Option | For | Against |
|---|---|---|
| Each write a request of its own, with a flag | The smallest change in the client | The flag changes a logged type. A window of 64 requests holds a long run to 64 a round trip. Each has its own reply, recalls and deposit, and the unlock has a commit of its own unless all land in one entry. |
| **A batch, applied at one instant** | One number, one round of recalls and one deposit. Since it is atomic, any mix of updates and unlocks can be merged in any order. The agent patches its cache as for a group. | A failing write takes the earlier writes of its batch with it. They were unacknowledged, so what applies is still a prefix. |

A batch may hold only 8 set pieces, since each can write 1 MiB and a group may write 16. Else writes that succeed alone could fail together.

A full disk first ended the session, since it failed the batch. That would have ended every deferring session at once for an operator's problem, so it is a `retry`.

The scope is a handle, not a mode of the session. Threads share sessions, and a mode would have made another thread's plain `set` return before it was durable.

The first barrier covered only accepted writes. A C program that frees its calls unread while its session is still opening would then have got `ok` for writes that had not
been sent. So a barrier also waits for the writes of a scope that were queued instead of accepted, and reports the first that failed.

## Covered locks

The first plan acquires the children that outlive a cover before it is unlocked. Nothing may be sent behind a lock call, so that costs a trip. Putting them in the batch of the unlock costs none, and
they can't meet a rival there. They could meet a full lock table, which would let one leaking program end the sessions of others, so they may pass its limits by an eighth.

The simulator found one bug: a repeat that was granted after its caller had given up changed the number that later covered grants reported, to one that the caller had never seen.

## Passing reads: why they are a stated departure

The first plan withholds the answer to a recall until the reader's earlier writes are acknowledged. Order can then break only by a cycle or a lapse, and if both are rare they count as a failed write.
We built passing without the withholding, and counted the batches before whose answer a passed range was revoked (an upper bound on cycles) or the lease ended (a lapse).

| Load, 2 ms apart | Batches that a read passed | Overtaken | Lapsed |
|---|---:|---:|---:|
| Real FileMan, 40 processes on 4 agents adding to one file for 13 s | 10,757 | 4,670 | 0 |
| The same, 300 processes | 23,376 | 9,767 | 0 |
| `bench/deferred.py`, 16 programs adding for 3 s, three runs | 2,475 to 2,536 | 6 to 15 | 0 |
| The same, with the leader killed once | 2,002 to 2,068 | 8 to 12 | 1 to 3 |
| The same, on a busy machine, one run | 747 | 5 | 11 |

- **Lapses are not rare where it matters.** Every failover lapsed some batches: from 1 to 11 among 16 programs. As failed writes they would end those sessions in the middle of an edit, and a failover must lose none.
- **Overtaking is common on real code.** FileMan's processes all probe the same next record and index. These counts are by range, and we did not separate true cycles from the rest, since the lapses already decide.

So passing can't keep the promise of order whole, and is a stated departure in the listed globals. Given that, withholding would buy no promise. It would make the anomaly rarer, and so harder to find in testing, and it would cost
an exchange with the borrower for each recall, a way to break the deadlock of two withheld recalls, and a stalled writer whenever a borrower is frozen. It was not built. Every FileMan run left its indexes and header right,
since FileMan locks what it changes.

| Where the session's writes are laid over | Why not, or why |
|---|---|
| In the agent, at each read | An exchange for each of FileMan's 300 reads an add, and each write would have to leave before the next read, so batches would hold one write. |
| In the client, over the shared copies | The agent revokes those when it forwards the write, for the sake of other readers. |
| **In the client, over a loan** | The session's own batches don't revoke it, so a read costs no exchange. |

A write that was sent twice is never laid over a new loan. It may have applied long ago and been overwritten, and the read would then miss an acknowledged write.

**A wrong guess.** The first `Borrow` named only the read, and the agent lent every range that it crossed, up to 16. A consumer that asks for the head of its queue crosses every piece that it has emptied, so it stopped passing after
about 1,600 messages and took 954 a second. Lending the range at which the client missed, joined to the small ones before it, gave 35,000. Both were on a busy machine.

## What each part gains

At 4fc1898, 2 ms apart, on a quiet machine of 32 cores; three runs each. A trip was 2.6 to 2.7 ms.

| | Awaited | Deferred | And passing reads |
|---|---:|---:|---:|
| The clinic's serial save, median, trips | | 4.1, 4.4, 4.4 | 3.3, 3.4, 3.4 |
| Its p99, trips | | 5.7, 6.2, 6.4 | 4.8, 4.9, 5.0 |
| A turn at a header lock with 25 writes, trips | 21.9 to 22.3 | 1.97 to 2.02 | 1.98 to 2.02 |
| One program's add in FileMan's manner, trips | 15.7 to 16.1 | 13.3 to 13.5 | 4.1 to 4.2 |
| A queue's consumer, messages a second | 379 to 391 | 368 to 370 | 31,140 to 35,207 |

The goal for the save's p99 was 6 trips. Deferral alone missed it in two runs of three, and with passing reads met it in all. The save awaits two increments and its barrier, and reads a header back between its writes. So its floor is 4 trips, or 3 if that read passes.

The deferred consumer without passing is 3% slower than the awaited one. It gains nothing, since each read waits for the kill before it. We did not look for the cause of the loss.

## As measured for the manual of 0.7.0

These are from `bench/deferred.py --seconds 2`: Python programs that make one call at a time and check every answer, with machines 2 ms apart, on 32 otherwise idle AMD EPYC cores.
Each figure is the range of three runs. A *trip*, the floor of one durable write, was 2.8 to 2.9 ms.

| A second | Awaited | Deferred |
|---|---:|---:|
| Messages that one consumer takes from the head of a queue, while another machine adds 2,000 | 371 to 372 | 358 to 365 |
| Turns of 8 programs at a header lock with 25 writes inside | 18 | 186 to 188, or 1.9 trips each |
| Records that one program adds, reading between its writes | 24 | 28 |
| The same by 16 programs, in one file | 186 to 190 | 190 to 194 |

So deferral gains little for a program that reads between its writes. The last row goes at the pace of its header lock.
