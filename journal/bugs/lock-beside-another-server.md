# A `LOCK` over Larch and another GT.CM server raises `BADSRVRNETMSG` where it should time out

**Found by** the tester of the M library, with a directory that sends one global to `gtcm_gnp_server`.

**How it shows.** The program has opened that region first, and the Larch name is taken. `lock +(^A,^B(1)):1` raises `BADSRVRNETMSG`, and the next `LOCK` raises `NETLCKFAIL`. A job interrupt in an untimed one does the same.

**Cause.** The engine asks its connections in turn. The library has waited and refused before the other server is asked, so the engine cancels at once, and takes that server's first reply for the reply to its cancel.

**What was tried.** After a refusal, the library held the engine in its next `sendmsg` until the other server's reply was readable. The tester's script then passed once, but 15 of 18 other tries still failed, so it was taken out.
Why was not found.

**Fix.** Such a command is refused. That can't wait for its requests, as the other server may be asked first. So in a process with a real connection, a command of several names is rehearsed: the engine unlocks them while the library answers for every connection, and notes which were asked.
To ask `$VIEW` for each name's region would miss extended references. YottaDB's `ydb_lock_s` is not checked.

**Test.** `test_a_lock_that_also_names_another_server_is_refused_and_takes_nothing`, with a real `gtcm_gnp_server`.
