# Deferred writes

A program that awaits each of 25 writes can't beat 25 trips. These are the rules by which it may run ahead, as they were
reviewed before the code was written. The measurements follow them.

## The rules

**What is deferred.** A set, set piece, set extract, kill, zkill, unlock, unlock-all, or a group of such updates with no
condition. Deferral is asked for call by call, so a scope in one thread never weakens another thread's plain `set`.

1. The call is checked in the client. A bad one fails there and then, and harms nothing.
2. It is *accepted* if the session is `live`, every unanswered call of the session is itself deferred, and fewer than 16,384
   updates and 4 MiB are unacknowledged. Otherwise it is an ordinary call, and is awaited. That is the back-pressure.
3. Accepted calls are gathered into one command, `Batch`, with one request number. It leaves when it holds a real unlock,
   when any other call queues behind it, when it is full, or after 1 ms.
4. A `Batch` applies at one instant or not at all: its updates, and then its unlocks. So a holder's writes and its unlock
   cost one commit, and nobody gets the lock before the writes are on two disks. No early grant is made for one.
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

9. From the process's shared copies, if no unfinished write of the session lies within the read's reach.
10. Or from a *loan*: a copy of an agent's range for this session alone. The client applies its own updates to a loan as it accepts
    them. The agent revokes it, through the lease table, on a recall, a new attachment, an eviction, any other session's overlapping
    write, and any write of this session that is not a `Batch`. It lends no range that such a write is in flight for.
11. Either needs the agent's cache lease and a `live` session. Otherwise the read waits its turn. Lock calls, increments and uncached
    reads never pass, and no read passes them.

Such a read sees every acknowledged write, and all the session's own. But it may take effect *before* the session's earlier,
unfinished writes to other nodes, as a processor's load passes its stores.
