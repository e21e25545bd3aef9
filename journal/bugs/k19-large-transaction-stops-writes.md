# One transaction of kills or increments stopped everybody's writes

**Found by** its author, and listed as a known issue. The tester of the manual's warnings wrote the script.

**How it showed.** Beside 262,000 kills in one transaction, an unrelated set waited 1.6 s. Eight at once stopped writes for 15 s, and one could cause an election.

**Cause.** Only sets were staged. All other updates were read, applied and stored in the commit's entry.

**Fix.** From format 7, that entry applies at most 1,024 kills and as many other updates. [The rules](../../docs/internals/state-format.md#locks-and-transactions) for more are:

- Kills hide their nodes at once, and logged steps delete them.
- Increments, set pieces and set extracts are worked out into hidden sets as their parts arrive, and again wherever somebody writes their nodes before the commit. They still never conflict.
- The leader weighs each part by its updates, and lets only a few into the log at once.

**Tests.** In `CommitInParts`, `NoEntryDoesMuchOfTheWorkWhateverTheUpdatesAndThoughThreeComeAtOnce` counts the keys that each entry touches. It replaces the expected failure, which gave a write 250 ms beside 262,000 kills, since no test may measure speed. It holds six kinds of update, three at once, to 8,000 keys an entry, where the old code touched 20,000 to 40,000. But it doesn't see work in memory, which only timed scripts saw. The story `OnlyAFewPartsAtOnceStandInTheLog` allows three of 60 parts there, and gets all 60 if they aren't weighed. `SeveralAtOnceAmongOtherWrites...` compares random ones with plain groups, and a restarting replica with a steady one. The stories `LargeCommit` catch the planted bugs `write_under_purge` and `keep_outdated_sums`.

**Cost.** A large transaction of increments takes several times as long, and those on the same nodes take turns. Until the steps end, a read across the killed nodes passes each, which is about a second for the largest. The feed gives only the last sum of a node that was worked out ahead, and `history` calls it a set.

**Left.** With nearly full disks no merge goes on. So if a transaction's kills then meet a running merge, they still apply in one entry. `KnownIssueNorIfItsKillsMeetAMergeWhileTheDisksAreNearlyFull` expects that.

**Guessed wrongly.** We took parts for short work, since each has 1,024 updates. But they are small in bytes, so 130 stood in the log at once, and three transactions of increments stalled a write for 7 s. Copying the kills for the feed and for the check of reads also seemed cheap, and took 1.5 s with 75 MB of keys. Those now share them.

**Not chosen.** Readers could add the increments themselves, as they leave out the kills. But a sum can fail, which the commit must know. Working them out only after the commit has come would make every such transaction outlast its claim.
