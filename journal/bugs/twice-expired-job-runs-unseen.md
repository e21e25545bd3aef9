# A busy job that expires twice is not listed again

**Found by** the tester of [the same for one expiry](expired-job-runs-unseen.md).

**How it showed.** A job trapped its errors and tried again every 10 ms. After a second pause of its agent, of 16 s, it ran on unlisted. An idle job was listed again.

**Cause.** Not found. Either the second session's expiry is never reported while the program keeps the client's loop busy, or the thread that takes the number gave up at an error.

**Open.** No fix has been tried.

**Tests.** None yet.
