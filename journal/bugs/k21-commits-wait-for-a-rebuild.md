# K21: commits that need a server wait for its whole copy (open)

**Found by** the developers of 0.8.0, as a known issue.

**How it shows.** One of three voters is being rebuilt, and another stops. Writes wait until that one is back or the copy ends, which takes
hours at 2 TB. Nothing is lost.

**Cause.** The rebuilt server takes no log until it has a store.

## Why it stays

Let L lead, R be copying, and D be silent. Two promises are in the way: a server with an empty disk catches up before it
votes or answers, and an acknowledged write survives the loss of any one machine. The mildest way round the first is to let R
skip to L's log and count for commits, with no vote in elections. There are three cases, by who has [vouched](../vouching.md) for R.

**1. Nobody, since D stopped first. Counting R loses a write, with one lost disk.**

1. L is cut off. D and R elect D, and acknowledge V.
2. R loses its disk. D is cut off, and L reaches R again.
3. L and R have the same disks, and hear the same silence, as if D had stopped and nobody had written. If they go on,
   they acknowledge W in V's place in the log. One of the two is lost.

No rule can mend this case, and the end of the copy doesn't either.

**2. L alone, since D has been away for long and its vote is suspended. Counting R acknowledges writes that only one
machine can serve.**

1. L and R go on until their logs no longer reach back to D's store.
2. R loses its disk. It skips to L's log, and they acknowledge W.
3. L's machine is lost. R has W's entry, and D has a sound store, but nobody has the entries between them.

So the loss of one machine has lost W, though no other disk failed after W was asked for. Today W waits, and is acknowledged only once R
could serve it alone.

**3. L and D, and D stopped afterwards.** This is the case of the expected failure. D's store and R's log then hold
everything between them, as with an arbiter. But L and R can't tell whether D is off or destroyed.

- If D is destroyed, losing L loses W, as in case 2.
- If D is only off and L is lost, W is in R's log alone. For the cluster to go on with W, R must lead or hand its log over, and D
  needs R's vote in any case. So R takes part in an election with none of the data, or else it first needs a new way to copy a store with no leader.
  Today D has every acknowledged write at that point.

## What that shows, and what it doesn't

In case 1 no commit is safe within [the assumptions](../../docs/promises.md#assumptions). But it waits for D and not for the copy, so
it is no part of this bug. The losses of cases 2 and 3 need one or two
more lost disks while R still counts as one, which the assumptions leave out. So a protocol may exist that is safe within
them, and this is no proof that none does. But it would count a server that has not caught up, and acknowledge writes that the
next single fault destroys. It would gain most when D stays away for hours, which is just when D is likeliest to be dead.

**What was tried.** One line lets an empty server skip to the leader's log as an arbiter does, and copy a store
meanwhile. Commits then go on, and 150 seeds and 88 stories of sites passed. It acknowledges W in case 2, and the server votes
with none of the data. Taking that vote away was thought through and not built: it needs a mark that outlasts restarts and that 0.8.0
would ignore, and changes none of the three cases.

**Tests.** `Sites.CommitsGoOnWhileAServerThatTheyNeedIsRebuilt`, as a known issue. `DoubtfulDisks.AnEmptyServerHelpsNoDeposedLeaderToCommit`
is case 1, and `.NoWriteCommitsWhileOnlyTheLeaderHasAStoreThatItCouldApplyTo` is case 2, which that one line fails. Five voters avoid the wait.
