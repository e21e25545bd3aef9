# K21: commits that need a server wait for its whole copy (open)

**Found by** the developers of 0.8.0, as a known issue.

**How it shows.** One of three voters is being rebuilt, and another stops. Writes wait until either is back, which is
hours at 2 TB. Nothing is lost.

**Cause.** The rebuilt server takes no log until it has a store.

**Why it stays.** Let L lead, R be copying, and D be silent. Suppose that a write W is acknowledged.

1. Only L and R can have W. R lacks the state that W applies to, so its copy is of use only beside another store.
2. L and R can't tell whether D is off or destroyed, so they acknowledge W in both runs.
3. In the second, lose L's machine. No store is left, so W is gone.

So W would not survive the loss of one machine, which is promised of every acknowledged write. The other promise in the
way is direct: a server with an old or empty disk catches up before it votes or answers.

This is less than a proof that Raft forbids it. The second run has lost two of three disks, which the promises assume
away, and an arbiter or a server with a damaged store takes the same risk. But two lost disks are the likeliest way for
this wait to be long, since a D that only reboots ends it in a minute.

**What was tried.** One line lets an empty server skip to the leader's log as an arbiter does, and copy a store
meanwhile. Commits then went on, and 150 seeds and 88 stories of sites passed. It was not kept, since that server votes,
and counts as caught up, with none of the data. So the wait follows from those promises, and is not shown to be needed for
safety within the assumptions. Not tried: counting R's log for commits, while it still has no vote in elections.

**Tests.** `Sites.CommitsGoOnWhileAServerThatTheyNeedIsRebuilt`, as a known issue. Five voters avoid it.
