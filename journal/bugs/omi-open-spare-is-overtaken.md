# An abandoned OMI update overtakes one on a connection that was already open

**Found by** a tester of the fixes.

**How it showed.** An agent crashed in an update while its link lost packets. The program went on at once on a spare connection to another agent, and the first update arrived 0.2 s later, within its deadline.

**Cause.** [Only a new connection waits](../omi-deadlines.md), and nothing tells an agent that a program has just failed over.

**Fix.** None yet, and the manual says to make a new connection or to wait. The leader could refuse an update whose node has been written since it was sent.

**Test.** None, since it shows only within 0.5 s, which no test can count on.
