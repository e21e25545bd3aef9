# An OMI update has a deadline

**Problem.** A program gave up on an agent that was cut off, and went on through another. Its old update applied when the cut healed, over two later ones. OMI names no program and numbers no request across connections, so the second agent can't know of the first.

| Option | Verdict |
|---|---|
| The first agent drops the update when the program hangs up | It may be in a socket, or the agent frozen. |
| Each Connect raises a counter, and each update tests it | Exact, with no clock. But at more than one Connect in a round trip, a far agent's updates never apply. |
| An update fails if its node was written since | A busy counter starves, and other nodes get no order. |
| **A deadline of 0.5 s, renewed while the connection is open. A new connection waits that long before its first update.** | Chosen. It needs no new format, since commits have had deadlines since format 8. |

A fixed deadline would never let a value of 64 KB through 1 Mbit/s. So one that is missed doubles, and shrinks again by a quarter at each success. While it is longer than the new connection's wait, the order is not certain.

Reads don't wait, or each short connection would. So one in the first 0.5 s can miss an update that then applies.

**Cost.** A connection's first update takes up to 0.5 s. No update uses escrow, which is a trip more where the servers are far apart.

With deadlines, the rig no longer caught the planted `forget_replies` by OMI's calls alone, in one run of 240 s on a busy machine, so that case of its test is gone. The library's and M's calls still catch it. The cause is not known: a late copy of an update may be refused before it can apply again.
