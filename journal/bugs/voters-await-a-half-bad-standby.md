# Restarted voters wait for an operator beside a site that answers

**The simulated operator was wrong, and not the product.** **Found by** the simulator's seed 2064, in the search for the planted bug `trust_stale_ruling`.

**How it showed.** All three voters of the main site restarted. Both servers of the other site ran. Nobody was elected, and the voters advised `site resume`.

**Cause.** The first guess, which named this file, was a standby of two replicas with one bad disk. The trace shows five voters, 3 + 2, and that *both* disks of the second site had lost data: its replies all say `known_bad`. Two voters of one site can be promoted while the others are off, so with both disks gone nobody could deny that. The voters must wait, as [the manual](../../docs/sites.md#a-site-is-lost) says. But the simulated operator counted only the disks of servers with no vote, so it never came.

**Fix.** It counts every store of the awaited site. It is stricter otherwise: at least two of those must be lost, it first waits 5 s for the voters to recover alone, and it goes through the shipped `plan_resuming` and `resume`, with a term. It came in one seed of the first 2,100.

**Tests.** The expected failure that named the seed is now two stories. `Sites.AndIfASiteOfVotersMayHave` is the seed's case: nobody is elected, and one `site resume` ends that. `RestartedVotersNeedNoOperatorWhileHalfOfTheOtherSiteHasItsDisks` is the first guess, and passes with no operator, for voters and for replicas.

**Cost.** The product is unchanged. But this wait is new since 0.8.0, which asked no site of voters.

**A changed test.** That search had not caught its bug in 2,063 seeds, and failed at this one. So `trust_stale_ruling` is now caught by a story, `Deadlock.OneThatHasEndedMeanwhileFailsNobody`, as "a deadlock that is none". That steps a timeout through the time in which a ruling travels, and caught it in 30 seeds of 30.
