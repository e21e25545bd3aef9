# Large messages beside slow callbacks expired every session of their client

**Found by** the tester of the clients. With no fault, one 2 MB group beside queued callbacks of 0.4 s cost an idle session its lock. Large replies beside callbacks of 20 ms kept a healthy session `in_doubt` for 5 to 11 s.

**Cause.** A turn of the loop moves 64 KiB each way, and every turn first ran more callbacks. So a ping behind a large write, or a pong behind large replies, needed one callback for each 64 KiB.
From the code: a redial needs several turns too, and a client with several agents took its own callbacks' time for its agent's silence.

**Fix.** After a turn whose callbacks took 10 ms or more, the link has a turn (`Core::link_turn_ends`), in both `Client` and `AsyncClient`. Callbacks wait while the client is unconnected, a ping may not have left, or a ping from before that turn is unanswered.
They wait no longer than the turn took, and at most 250 ms, since the cluster may be down. The agent's silence is judged only after that. Reports of doubt don't wait.

**Cost.** Two readings of the clock a turn. While the cluster is out of reach, slow callbacks run at no less than half their pace, and a call may be given up 250 ms late.
Other work on an `AsyncClient`'s loop, such as another client's callbacks, is not held back.

**Not chosen.** Draining the output before each callback does nothing for pongs. Waiting for every ping's answer cost a healthy client a round trip each second, and failed three tests of `Callbacks`.

**Tests.** `ShortCallbacks.LeaveTheLinkTurnsForPingsThatNeedMany` and `BlockingClient.PingsGetThroughBehindALargeWriteBetweenCallbacks` failed before. `ShortCallbacks.GoOnWhileNoPingIsAnswered` bounds the wait.
The four older `ShortCallbacks` tests now answer the pings, as their clock stands still outside callbacks and the wait would never end.
