# A walk failed as `outcome_unknown`

**Found by** a tester of the clients.

**How it showed.** A program that only iterated got an error that says not to try again, when its agent was frozen.

**Cause.** Any request that was sent ended so, and a long walk opens a view by a request.

**Fix.** That one ends as `unavailable`, since the library closes a late view by itself.

**Test.** `AViewThatIsGivenUpMayBeAskedForAgain`, in `tests/unit/client/line_test.cpp`.
