# A transaction of sets in many globals stopped every other write

**Found by** the tester of load and strain.

**How it showed.** While 262,144 sets committed, each in a global of its own, an unrelated save waited 2 to 3 s.

**Cause.** Each global became a merge. Small ones, and all beyond the 64 places for jobs, were copied whole in the commit's entry.

**Fix.** From format 7, a transaction with more globals than there are free places becomes one merge into the whole tree. With no place at all, it waits for one.

**Tests.** `CommitInParts.InMoreGlobalsThanThereArePlacesCopiesNoneAtItsInstantEither`, and `NoEntryDoesMuchOfTheWork...`, which bounds what every entry reads and writes, with three such commits at once.

**Cost.** That save still waits 0.2 s on a crowded machine. One in over 1,024 globals waits for the last such job. Until the job ends, no group or transaction is answered from escrow, and a group of over 1,024 updates may wait for it.
