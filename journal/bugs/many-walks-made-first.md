# Walks that were made first ran out of views

**Found by** the tester of the Python client's fixes. A regression of blocking-walk-reads-late.md.

**How it showed.** A list of 40 long walks, looped over one at a time, raised `LimitExceeded` at the 33rd.

**Cause.** Each long walk now opens its view when it is made, and a session has 32.

**Fix.** While other walks wait for their loops, a new one waits for its first page. If it is refused, one of the others is read into memory, which frees its view, and the new one is opened again.

**Weighed.** Opening the 33rd walk late would bring the wrong instant back. Counting walks, in place of waiting for the refusal, would read a huge tree into memory behind 32 small ones.

**Tests.** `test_more_walks_may_wait_for_their_loops_than_a_session_has_views`.

**Cost.** Memory for each long walk beyond 32. A walk's view ages from when it is made.
