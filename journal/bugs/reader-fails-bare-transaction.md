# Somebody who only locked a name failed a transaction that had unlocked it

**Found by** the tester of M at terminals.

**How it showed.** A clerk unlocked a chart inside a transaction, and was asked to sign. A nurse got the lock before the commit, which then raised `TRESTNOT` or hung.

**Cause.** Such names were given back before every wait, and the commit had to take them again within 2 s.

**Fix.** They are kept until the commit, as the manual says. Only a wait for another lock gives them back, or a second refusal of one, since that could close a cycle.

**Tests.** `test_nobody_gets_between_an_unlock_and_its_commit`. The test of a counter under such a lock now makes it give the name back by a lock's wait, and not by input.

**Cost.** At first this [deadlocked with a child](unlocked-chart-deadlocks-with-child.md), so two more kinds of wait give them back.

Since 0.10.0 [the commit takes no lock](../commits-take-no-lock.md).
