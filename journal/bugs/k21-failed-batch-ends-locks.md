# A failed batch freed its session's locks unannounced

**Found by** the developers of deferred writes, who recorded it as a known weakness.

**How it showed.** A deferred set piece passed 1 MiB. A rival was granted the session's lock while its client still said `live`. The same happened when covered locks
outlived their cover in a full table. The simulator excused any overlap with such a session.

**Cause.** The state machine ended the session in the failing entry.

**Fix.** From format 5 the session is *doomed*: it is answered as if it had expired, and is not renewed, but keeps its locks. They end, with a warning, when its lease does or when
a `CloseSession` comes. That may have any unused number, since the requests before it were refused. The library sends one when the program closes or drops the session.
A doomed holder has no heirs, because its unlock will be refused.

In a full table the cover now stays held. A batch also used to fail if freed locks filled the table after its first lock had been granted. It now gets `retry` beforehand.

**Tests.** `DoomedSession.*`, `FullLockTable.*`, `EndedSession.OneWhoseBatchFailed*` and `Deferred.AHolderThatNeverHears*`. The simulator's excuse is gone. The rig had none: its recorders make no write that fails.

**Cost.** A program that neither closes nor drops such a session keeps others waiting for up to 10 s.
