# A `LOCK` over Larch and another GT.CM server raises `BADSRVRNETMSG` where it should time out (open)

**Found by** the tester of the M library, with a directory that sends one global to `gtcm_gnp_server`.

**How it shows.** The program has opened that region first, and the Larch name is taken. `lock +(^A,^B(1)):1` raises `BADSRVRNETMSG`, and the next `LOCK` raises `NETLCKFAIL`. A job interrupt in an untimed one does the same.

**Cause.** The engine asks its connections in turn. The library has waited and refused before the other server is asked, so the engine cancels at once, and takes that server's first reply for the reply to its cancel.

**What was tried.** After a refusal, the library held the engine in its next `sendmsg` until the other server's reply was readable. The tester's script then passed once, but 15 of 18 other tries still failed, so it was taken out.
Why was not found. The next thing to try is to hold the refusal back until the engine has handled the other replies, which needs the library's connections to answer later than the call that asks.

**Test.** `test_a_lock_over_the_library_and_a_real_connection_times_out` is an expected failure.
