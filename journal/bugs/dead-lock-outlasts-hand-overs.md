# A dead holder's lock never ended while the lead kept moving

**Found by** the tester of the promises. It was a known issue, and the promise had been narrowed for it.

**How it showed.** An M process that held a chart was killed, and the lead was handed over every 3 s. The lock was still held after 45 s, though the cluster served throughout.

**Cause.** [Each term's first entry gives every lease 5 s](../leases-at-a-new-leader.md), since a dead program looks to a leader like one behind a far agent.

**Fix.** Its agent can tell. A client that has no other agent says so. If it is then silent for 10 s, the agent names it in a ping, four times a second and at each attachment. The session's row says how much new leaders have added since its last renewal, and it loses just that. So a wrong or stale word never ends a lease sooner than 10 s of leaders' time after a renewal.

A lease had never grown shorter, and escrow and early grants rely on that. So until such a ping has applied, the leader answers nothing ahead of its commit. The first version overlooked this.

**Weighed.**

- To add nothing at a planned hand-over. A far agent misses quick hand-overs too, and crashes would still keep the lock.
- To end the extension once the session's agent has attached. The state doesn't know which agent that is, and the program may have moved to a far one.
- To mark the session, so that later terms add nothing. The last 5 s would still stand.

**What stands.** If the agent has died too, or the program has several, nobody can tell it from a far one. The same holds for agents and programs of 0.10.0, and before format 9.

**Tests.** `ShortTerms.ADeadOrFrozenHoldersLockEndsAfterTenSecondsOfThemIfItsAgentLives`, `AnAgentDoesNotSpeakForAHolderThatHasMovedToAFarOne` and `VeryShortTerms.ADeadHoldersLockEndsThoughEachIsUnderATickLongAndNobodyCalls` are back as 0.9.0 had them. `Leases.NoRunOfHandOversSavesADeadHolderWhoseAgentLives` is new. The rig's checker no longer excuses a new term while the holder's agent serves.

**Cost.** A field in a ping and one in a session's row, both of format 9. An agent keeps a row for each session, and names each closed one once.
