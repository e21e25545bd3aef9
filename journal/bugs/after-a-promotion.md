# Three faults after a promotion

Real clusters showed these, under M and Python writers whose acknowledged writes were compared with the database and the lists.

**A second loss had no list.** The list was named by its epoch's number, and a file of that name meant that the work was done. But a standby that has missed a promotion begins an epoch
of the same number. Three servers so gave up about 1,150 writes each, and listed none. The name is now the promotion's time, which comes from its term, and each such term is a second beyond the last.

**A list that filled the disk could destroy its own source.** The server exited, and left the half-written file. A start on a full disk deletes the kept changes, from which the list is made.
Now the kept log goes first, a half-written list is deleted, the changes stay while a parting is noted, and the exit code is 74.

**The old arbiter stopped the promoted site.** After a power cut every elector must answer, and the arbiter that burnt was still one.
Two fixes were built and taken out again. "Let a promoted site restart without the old arbiter" counted it only once it had joined. But a disk that is put back to before then doesn't know that it has.
The simulator showed the loss with three heirs: one disk empty, one put back, and one server off since before the arbiters joined. They elected a leader that lacked acknowledged writes in 3 of 3 seeds, against none before.
"Excuse an old arbiter only while it is silent" still lost them when the arbiters were off, in 2 of 2. So the old rule stands, and the manual has the operator remove a lost arbiter.

**Left.** Old servers ignore a leader that their lost entries removed, and stay fenced until another leads. Taking its word would let any removed server make the others give up their logs. [A member now vouches for it](k22-old-site-ignores-the-leader.md).
A standby that missed a promotion may hold entries that it lost. Promoting that standby brings them back, after they were listed. At first the tool only warned. It now [refuses where it can know](../promotion.md#a-standby-that-missed-a-promotion).

**Tests.** `tests/rig/test_promotion.py`, and `Promotion.*OldArbiter*`.
