# An epoch begins at a committed entry

## The problem

A promotion or a forced election kept the best heir's whole log, and replayed the heirs' deposits, as an ordinary
election does. That is right only when the electors include one of every quorum. Here they don't, so the old site may
have ended those same calls otherwise, and told their programs so.

A list of lost writes then had to compare two histories. It asked the new leader which calls had survived, and marked
doubtful ones `CHECK`. Lists have 21 files in `bugs/`, and most fixes exposed the next case. These were open in 0.9.0:

| Case | Harm |
|---|---|
| [A deposed leader's merge](bugs/empty-merge-overwrites-unmarked.md) | A discarded draft's 50 mg lay over 5 mg, unlisted. |
| [A call that was told `expired`](bugs/expired-call-survives-unmarked.md) | It applied, and its re-entry was listed: two doses. |
| A booking that was refused | It applied. Following the list gave one bed to two patients. |
| [A dead caller's deposit](bugs/dead-callers-deposit-hides-a-set.md) | It replaced an acknowledged dose, with no list. |
| A lost change of rights | A withdrawn right came back, unlisted. |
| [A second forced election](bugs/forcing-waits-for-a-voter-that-waits-for-it.md) | A voter waited to ask a leader that needed it. |

## The rule

The winner cuts its log back to the highest commit that any of its voters knows, and replays no deposit. The new history
is then a prefix of the old one. So each server can list the rest from its own disk, and asks nobody.

## Options

| Option | Result |
|---|---|
| Mark more cases `CHECK` | Not built. Each of the first four cases needs a new kind of mark, and a person must still compare the histories. |
| Keep the log, and drop only the deposits | In a rough trial, and also with escrow off, the merge and the booking still failed. A deposed leader's entries are in the log. |
| Send replicas only committed entries | Not built. Promoted voters need the cut anyway, and the cut covers replicas. |
| Each heir cuts to its own commit, and restarts, before it votes | Not built. An heir that knows less than the winner would list writes that survive. A forcing that is dropped would leave a voter without entries that it had acknowledged. And a restart ends a forcing. |
| **Votes carry the known commit, and the winner cuts** | Voting is unchanged, and nothing is given up until someone has won. Heirs list their tail on the log's thread, before they cut it, with no restart. |

A reboot used to make a voter forget its commit, which would now cost writes. So the commit goes into the log's frames
beside the entries, which needs no further sync. The last entry's commit is stored only with the next, but a session's
ping or close soon follows any write.

A forced election whose missing disks could not have acknowledged anything keeps its log, since cutting would turn no
loss into a loss. So do heirs that are a quorum.

## What failed

The first version had a voter list its tail only if the epoch that it had just voted for began at a commit. A server that
had missed a forcing that lost its writes, and then voted in one that kept its log, dropped them with no list.
`test_a_server_that_missed_a_lossy_forcing_lists_its_writes_though_it_votes_in_the_next` showed that. It now lists
whenever it has missed an epoch.

Only the voters' commits counted at first. A running replica nearly always knows more than a rebooted voter, so a forced
election gave up writes within reach, and every replica stopped with code 65. Every answer to a poll now names its
server's commit, and a server that knows of a later one lists and follows.

A server that gave up entries forgot its commit, since the entry that it had noted was gone. When the rig then promoted
it, 153 more orders were given up. The cut now notes the last entry that it keeps.

An heir that was behind listed its deposits, and in one trial all 19 changes had survived. The winner now lists every
voter's deposits, since its log shows which were committed.

## What it costs

Voters that take over give up the last round trip's acknowledged writes, which 0.9.0 kept. They list them, but can't tell
them from calls that failed, so those stand apart as `UNCONFIRMED`.

## Survivors in lists

Lists still named survivors in three ways. In each, the server judged its writes against something other than the point at
which the history that serves left its own. So that is the rule.

| Case | Cure | Not chosen |
|---|---|---|
| A keeper died shortly before its site, holding deposits that were then committed. In a fire that is the usual order. | It catches up from the others' logs to exactly the epoch's last kept entry, and replays its deposits there. Sessions' numbers drop the survivors. | Listing nothing, since it may have the only copy of a write. Asking the leader which calls applied, since it forgets in an hour, and that design had 21 bugs. |
| An heir listed its tail, and a rival promotion kept it. | The list says what it was made from. A server that applies the winner's epoch strikes out what that kept. | Listing only once the epoch commits, since a committed epoch can be overtaken too. |
| A majority was promoted with its whole log, and the other site listed the calls under way. | The epoch says whether its voters could have won an ordinary election. Then nothing is listed. | Never listing there, since one old disk would then lose a write unlisted. |

The stories' check had passed over every list of an overtaken promotion. It now passes over only those that warn.
`ABookingThatTheHeirsHaveOnlyAsADepositIsListed` failed for 5 of 25 seeds before any of this, since the tiebreaker carried the
entries that its standby was meant to lack. The story now cuts that way too.

A warning is left where the entries are gone, and where a whole log was kept without that proof. The second could be made
exact by replaying the epoch's first entry without ending the sessions. That needs a promotion of a majority with voters at
both sites, and a reboot, so I didn't build it.

## A planted bug that went

`part_by_index` had a returning server trust the heirs' log by its length. Its story gave the standby a deposed leader's
entries, which the heirs now cut off, so no story tells it from the right code. `keep_uncommitted_in_epoch` plants that
fault at its source. The comparison of terms still matters where an epoch keeps a whole log, and has no planted bug there.

## Still open

- Two voters that are promoted beside an arbiter cut off their last acknowledged write, though the arbiter shows that
  the other site never went on alone. It is listed, but 0.9.0 kept it. The arbiter takes no part in that election.
