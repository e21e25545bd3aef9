# What a session's queue knows of its program

**Problem.** A review of 0.7.0 found that outcomes depended on which thread made a call, on whether it waited or polled, and on whether a ticket was read.
It proposed four contracts in their place. Each was tried against the programs of the manual and the tests, by reasoning. Only what is kept was built.

| Proposal | Outcome |
|---|---|
| A pipelined call names its lock | Not kept. See below |
| A scope's first failure is permanent | Not kept. A program that catches `unavailable`, writes again and succeeds would be told by its barrier that nothing applied, and would double a counter. M's one scope lasts as long as its process |
| Giving up on a sent write ends the session | Not kept. Any outage longer than a program's timeout would cost it its locks and its session, which it keeps today. Orphans stay, and are marked where they were counted |
| Only an unlock clears an expiry's warning | Kept, but a close clears it too, or every M program that halts would be warned for ever. The client sends one request, for a grant that was cancelled, given up or unread at the close. Covered grants repeat the warning, so nothing tracks overlaps |

## One fact remains

    lock = larch_lock(db, A);                      lock = larch_lock(db, A);
    set = larch_set(db, X);                        if (larch_wait(lock) != LARCH_OK)
    larch_wait(set);                                 larch_finish(larch_set(db, X));

If the lock fails, the left set must not apply, and the right one must. The session gets the same calls from both, and the failure may arrive before either set. Only the reading tells them apart.
With named locks the left program, which the manual recommends, would write without its lock and get no error. So the queue keeps that one fact about a call: whether the program has been given its result.

## Threads are gone

They had served three rules.

| Rule | Now |
|---|---|
| A thread that waited and got `aborted` knew of its own failed lock | It reads or frees the lock call |
| An aborted lock call stopped only its own thread, or tasks that try again would abort each other for ever | It stops every read and write, and no lock call. So a retry always gets its turn, and an unlock is paired with the latest call that names its lock |
| Only a call's own thread could withdraw it by a cancel | Any can, while the program still has its ticket |

The first two err only by aborting, which the program sees.

A wrong guess: an orphan's grant seemed to need no special record. But a covered lock then repeated a fencing number that its program had never been told, and the simulator found that in 5 seeds of 3,000.
