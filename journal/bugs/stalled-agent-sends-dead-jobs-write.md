# A stalled agent sent a dead job's write over a later one

**Found by** a tester of the fixes.

**How it showed.** An agent was paused for 30 s, and a job of `--reopen` was killed in a write. That applied when the agent went on, after another machine's.

**Cause.** The request lay in the agent's socket, and reprieves kept its session alive.

**Fix.** An agent that is a lease late for its turn attaches anew, so that only live clients send their calls again. At first it saw no stall that began between a client's message and the end of that turn, as a second tester showed with busy agents. Now each message starts the count anew.

**Test.** `test_an_agent_that_has_stalled_sends_no_dead_jobs_write`, in `tests/process/gateways/test_gtm_jobs.py`, and `Relay.DropsWhatLayInASocketWhileItStalledInMidTurn`.
