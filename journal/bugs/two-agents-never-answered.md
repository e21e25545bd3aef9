# A client with two agents kept a slow log behind

**Found by** the second tester of the core.

**How it showed.** With 10 Mbit/s between the servers, 1,200 sets of 7,000 bytes became 40,000 requests or more, and most ended `OutcomeUnknown`.

**Cause.** A `Pong` comes through the log. When it was 2 s late the client blamed its agent, moved, and sent every call again.

**Fix.** If a client has waited 500 ms for a `Pong` or an `Opened`, and the agent then hears from the leader, the agent sends it `Alive`. That starts the client's 2 s anew.
An agent that is frozen or cut off sends none, so it is left as soon as before.

**Not used.** A patience that grows. It would have to pass the lease to outlast a slow log, and then a frozen agent would cost the session.

**Test.** `CrowdedLinks.AProgramWithTwoAgentsStaysWhileTheLogIsBehind`.

**Cost.** A new message. The agent looks over its clients at most ten times a second.
