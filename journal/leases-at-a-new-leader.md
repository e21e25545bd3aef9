# A new leader gives every lease 5 s

**The problem.** A far agent may need seconds to find a new leader. While leaders keep failing, its live programs look just like dead ones.
0.9.0 tried to serve both. It added up short terms, slowed the log's clock a thousandfold before each lease's end, let agents name their silent sessions, and made planned handovers wait. [Each](bugs/short-terms-expire-distant-sessions.md) [part](bugs/dead-lock-outlasts-failovers.md) [mended](bugs/long-crash-loop-expires-far-holders.md) [the last](bugs/loosened-checks.md).
Live holders still lost their locks in two ways: after 260 s of short terms, and when a run ended and their agent took over 2 s to arrive, since only 250 ms were left. Behind a round trip of 500 ms a story met that in 3 seeds of 30. Every lock timeout also waited while the clock was slowed.

| Option | |
|---|---|
| Slow the clock for longer | It moves both limits, and removes neither. |
| A whole lease at each election, as in etcd | One failover could double a dead holder's 10 s. |
| The leader stops the clock for its first 5 s | It needs no new format. But every lock timeout waits too, and an operator's order would never take effect while terms are short. |
| **A term's first entry raises every lease to 5 s** | Chosen. The clock runs on, and each replica decides from the log alone. |
| The same, but not for planned handovers | A far agent misses quick handovers too, so those would have to wait again, and the state would have to know how a term ended. |

**The wrong guess** was that this rule costs too much. It was [the first thing tried](bugs/short-terms-expire-distant-sessions.md), and was dropped since one failover kept a dead holder's lock for seconds longer. But a lock that lasts can be seen and ended, and one that is taken from a live holder gives two editors.

**Who gets it.** Only a session that can still be renewed. One that an operator has ended, or that is doomed, gains nothing by finding the leader. So an operator can free a lock while leaders keep crashing. A young leader still logs time from 10 ms on, or terms of under a tick would count for nothing.

**Format 7.** Old entries must replay as they did, so the rule begins with format 8. With nothing in its place, far holders would be worse off than under 0.9.0 for as long as an upgrade stays unconfirmed. So there a new leader stops the clock for its first 2 s, if any lease has under 5 s left. The bookmark's sum of short terms, the list in `Attach`, the client's first message and the `LongTerm` note keep their places in the encodings, and are passed over.

**The cost,** unless [its agent speaks for it](bugs/dead-lock-outlasts-hand-overs.md). A dead holder's lock lasts up to 5 s longer at each change of leader, and for as long as no term lasts 5 s. A healthy session has 8 s or more left, so a term's first entry changes no row for it.

Before the confirmation those stops add up, and the promise had left that out. A record had a dead holder's lock last 19.6 s over five terms. To repeat it, kill one program, kill a holder 5 s later, and hand over 0.5, 3 and 6 s after that. In one run each, its lock lasted 9.7 s on 0.9.0, 15.5 s unconfirmed, and 11.1 s confirmed. The promise now says so.

**Checks.** The simulator fails any run in which a renewable session expires within 5 s of a term's start, and so catches the planted `keep_short_leases`. `ShortTerms.ItOutlastsTheirEndThoughItsAgentIsThenTwoSecondsLate` was an expected failure, and now passes. The rig's checker reads each term's start from the servers' logs, so that only a real change of leader excuses a longer lease, and no other fault does.
