# Promoting a standby

## The problem

Replicas at a second site could take over in a planned move, but not once the main site was lost. That took a restore and new certificates for 300 machines.
The election itself is a small change to a [forced one](epochs.md). The work is in keeping the old site from serving too, and in taking it back.

## An old site that restarts

Take two runs. In both the main site loses power, and comes back cut off from the standby and from every agent that the standby reaches. In one, an operator promoted the standby meanwhile.
The voters have the same disks and hear the same silence in both. So either they serve beside a promoted site, or they wait after a plain power cut.

| Option | | |
|---|---|---|
| They serve, and rely on being told | Two sites serve for as long as the link is down, and a fire takes both power and link | Refused |
| Every election needs the standby | A standby would cost availability at each failover | Not built |
| Every restarted voter must ask, or follow a leader | With the standby away, one dead server and one restart would stop the cluster | Not built |
| **They ask only if no voter has run all along** | Whoever is not fenced was off, so one that has run since it last followed a leader has missed nothing | Chosen |

The price is that a power cut at the main site, while the standby is away too, needs `larch site resume`. The story `VotersRecoverFromAPowerCutWithoutTheReplicas` asserted the opposite, and was replaced.

The same rule would have stopped the promoted site at its first power cut, since its own standby is the site that burnt. So the old site counts as a standby only once it has caught up.
In return it can't be promoted from its old log unless most of the other site answers.

## The operator's word goes stale

"They are off" can be true when it is typed, and false a second later. The old site then asks the standby, is told that nothing has happened, and serves. So each server refuses the fence if it has heard
one of those servers since the tool's survey. I first sent the word's age with the order, but a delay on the way shortens that. Now the tool returns the server's own clock reading.

Two more holes came from reasoning, before any test ran. A survivor at the old site can clear restarted voters too, so it makes the same check. And heirs that kept the order through a restart could finish
a promotion that a later one had overtaken while they were off, so they forget it.

## How long to wait

| Option | Serves after | |
|---|---|---|
| The leader's lease and the caches' | 0.6 s | A lock that was granted in the lost entries is unknown to the standby, and its holder trusts it for 10 s. The planted bug `promote_at_once` shows two holders. |
| **A session's lease** | 11 s | Chosen. It also gives agents time to fence an old site that was not off after all. |

## Agents as messengers

A fence is for good, so a bare number from an agent would let any application machine stop the hospital. The news carries a hash of the term and the members' first password.
Agents don't store it. It is a second line of defence, for when the operator's word was false.

## The list of lost writes

The log alone won't do. It has repeats, and transactions that were refused and tried again, and a person who entered both would double a dose. So the list is made of what entries really changed:
from the server's kept changes as far as its store goes, and beyond that by a replay on a checkpoint, which ends with the deposits in escrow. Some acknowledged writes are only there.
I first used the archive's replay, which masks the store's secrets. It refused every request of an older session, and the list came out empty. Only the rig showed that, since it compares the list with what clients were told.

An index does not say where two histories parted, since a replica may hold a deposed leader's entries. The epoch gives the term too, and the winner's commit as a safe bound for when the terms differ.

## Without a new copy

I expected the old site to need a whole copy, which is hours at 2 TB. But a store has no log of its own, so on disk it is as of its last flush, and a site that dies has seldom flushed in its last 50 ms.
So a server that finds its entries lost starts again as after a crash, drops only its log, and catches up. Undoing flushed writes would need their old values, which nothing keeps.

## A move whose link breaks

Any change of votes between sites has a moment when a quorum needs both. A promotion gets out of each such state: `RandomPromotion.GetsOutOfAMoveWhoseLinkHasBroken` cuts the link at a random step.

No rule for two sites can do without the operator. Assume that they hear of each other only by the link, which may drop every message from any moment on, and that a move in which nothing is dropped
ends after finitely many messages, with the new site able to serve alone. Fix the servers' random choices, and let no message arrive before one that caused it. Suppose that after any break exactly one site goes on to serve.

1. Number that move's messages 1 to n, as they arrive. Let run k be the one in which only the first k arrive.
2. Runs k and k - 1 differ only in whether message k arrives. Its sender gets no later one in either, so it can't tell them apart, and serves in both or in neither.
3. Exactly one site serves in each, so it is the same one. By induction, it is the same in runs n and 0.
4. But in run n that is the new site. In run 0 the new site has heard of no move, and is a standby that is cut off, which must not serve.

So some break leaves two sites serving or none, and we choose none. This doesn't show that our window, of about one round trip, is the least.
Nor does it cover a break that leaves an agent or the tool in reach of both sites, as the tester's script does. Not using them as carriers is a choice, for the reason below.
Only a third party that reaches both sites can close it. The operator is one: `larch promote` then fences both and takes the newest log, and `RandomPromotion.LosesNoWriteOfABrokenMoveIfItReachesBothSites` checks that.

| Option | |
|---|---|
| The old site takes the votes back after a silence | The new one may have committed their removal, and serve too |
| One joint change, in place of a vote at a time | The moment remains, and a move takes only 0.2 s already. It would be a second way to change members, beside vouching and suspensions. |
| Agents or the tool carry the servers' messages | They are usually at one of the two sites, and an agent could then forge votes |
| A vote at a third site decides | That is the layout with an arbiter, whose moves change no votes |

## A standby that missed a promotion

Its log may hold writes that the earlier promotion lost, and that a person has entered again from the list. It would also discard all that was written since, though a server that has it may be at hand.

| Option | |
|---|---|
| Cut its log back to where the earlier promotion began | Its store has applied those entries, and keeps no old values |
| Refuse only if its log goes beyond that point | A keeper's deposits can be lost writes too, and it still discards the most |
| Refuse whenever any server has heard of a promotion that the standby lacks | A promotion that was killed halfway could never be run again |
| **Refuse if any server that answers has that promotion in its log, or has its list of lost writes** | Chosen. The list covers a server that has dropped its log, and will be copying a store for hours. |

When all such servers are silent, the standby's disks and messages are the same as if nothing had been promoted. At first the tool only warned then. It now needs
[the operator's separate word](bugs/k2-second-standby-brings-back-lost-writes.md).

## Passing silence

Three rounds of testers got past rules that worked out which silent site could have been promoted. All went by the heirs' list of members, which is as old as their log.
So the burden is now the other way round: every store that is silent or has lost data needs the operator's word, unless one of these proofs clears it.

| It is cleared if | Because |
|---|---|
| No server is silent | Whatever is left has been seen. |
| The best heir has a vote, and has run since it followed a leader | Any promotion would have fenced it, or found it off. |
| It is a voter, and the sound servers that answer could commit | No member has changed without one of them, and a site of voters is promoted only by fencing one. |
| It is at the site with most of the votes | That site is promoted only by fencing every store of the others. |
| It is the only one that is at the heirs' own site or unknown to their log, and the operator's file puts it at no new site | A promotion needs two. |

The second to fourth fail once a server has another site's fence. A promotion's term ends in its best heir's id, so that running one's own again needs no word.

The fourth holds only while the heirs are members, at their site, and nobody promotes with 0.8.0's tool.

## What silence still hides

Take the run for which a standby exists. Both sites lose power at one moment, the main site burns, and the standby starts again. Now keep the standby's disks, the operator's file and the silence
just as they are, but let the main site live for a while longer. It can do any of these, and neither the heirs nor the tool see one byte differ.

| Meanwhile the main site | Then a promotion | Test, as a known issue |
|---|---|---|
| Goes on alone | Loses what followed the heirs' log, as the command says. It is listed. | `APlainYesPassesNoMajorityThatWentOnAlone` |
| Adds a site, which is promoted and goes off | Does the same, and no worse. That site's log has its own addition, and so all that the heirs saw committed: none of that can be on its lists. | `ASiteThatTheStandbyNeverKnewListsAllItsWrites` |
| Removes the standby | Lets both serve if the old site returns, until an agent fences it | `TheOldSiteDoesNotServeBesideAStandbyThatItHadRemoved` |

So a rule that asks for a separate word in any of these asks for it in the plain disaster too, where it only repeats the `yes`. It would break 0.8.0's steps and every script that follows them,
and operators would learn to type `--not-promoted` by habit, where it now marks a real doubt. The log's age doesn't help, since a real disaster may take any time to judge.

The only other place to act is the main site, by forbidding those steps while the standby is away. But it can't tell a standby that is away from one that has burnt:

| Option | |
|---|---|
| It can't go on alone | Then the standby is no standby |
| No site is promoted until every other standby has heard of it | The replacement for a burnt standby would be useless until somebody remembered to remove the old one |
| Restarted voters ask removed servers too, until those have been told | Burnt ones never are, so every later power cut would need `site resume`. Ending that is what the removal is for. |

Nor can the old site be stopped just because the promoted one calls it. By its log the callers are removed servers, and
[those must count for nothing](retired-keys.md): a retired machine, or a removed standby that somebody promotes as a test
copy, has all that the true heirs have. Their word would then stop the hospital, and have it give up its latest writes.

| Option | |
|---|---|
| The old site heeds servers that were never told of their removal | A dead machine never is, and its disk is the likeliest to leave the building |
| The promoted site stops when an old server says that it was removed | The operator chose that site, and the first agent that reaches both would then fence the other too |
| Once an agent has fenced it, the old site hears the heir that the promotion's term names | It would list and join by itself. But a removed key can forge that news for an agent to carry, and would gain the data where now it can only stop the cluster. Not built. |

So the old site stops at the first agent that reaches both, and lists once the operator starts one of its servers on an
empty folder.

A standby that has been told of its removal [now remembers it](bugs/removed-standby-forgets.md).

## The arbiter's log

While a site was away, the arbiter kept all that it lacked, until the disk was full and the database could not grow.

| Option | | |
|---|---|---|
| At a bound, it takes no more | Stops the hospital sooner than before | Not built |
| At a bound, it drops the oldest | The layout would still promise two sites | Not built |
| **At a bound, the leader makes the silent voters replicas** | It is the operator's own step, and `larch status` and the standby's alert show it | Chosen |

The bound of 4 GiB is a judgement. With one store left there can be none: each write is then on the arbiter, or on one machine.

## What the simulator can't say

Its history knows one log, so the stories of promotion have checks of their own, with plain writes and one lock. Caches and transactions across a promotion rest on every session's ending.
