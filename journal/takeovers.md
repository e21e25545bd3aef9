# What a takeover may pass over, and what it may keep

## The problem

Testers made two sites serve in two ways, had a promotion undo a forced election, and lost 49 to 70 acknowledged writes
that the promoted voters had on disk. The servers and the tools each worked out for themselves what ranks highest and
what is safe, and the tools read some of it from the English of a server's advice.

## The rules

`consensus/rank.h` and `consensus/members/takeover.h` have them, and both sides call those.

1. Logs and leaders rank by promotion, term and index.
2. A server that knows a later epoch, or other members, stops a takeover until the operator gives a separate word.
3. Heirs keep their whole log if every commit needed one of them, and their members are proven to be the last.

## The proof that nobody went on alone

| Option | Result |
|---|---|
| Keep the log with no proof | Nine `LastCopy` stories fail: a refused booking applies, and so on. |
| Ask the tiebreaker, and change nothing else | It heard of a change only after that had committed. In `BeforeThatRuleTheThirdPlaceProvesNothing` the main site goes on alone within its last lease, and the tiebreaker never knows. |
| Make every change of members wait for the tiebreaker | Not built. Each would stall commits for a heartbeat and a trip to the third site. |
| **Commit by the earlier members too, until the grantors have stored the change** | Nothing waits unless the other site is silent. Ordinary commits compare two indexes more. |
| Compare the tiebreaker's position with the heirs' log | An election at the main site as it burns would void the proof, though no member changed. |
| Compare the members | A change that was undone would pass. So from format 9 a membership counts its changes. |

A promotion's own first entry is exempt. The fenced old site stores nothing until that commits, so it would wait for ever
without the tiebreaker. Its term shows it instead.

An arbiter needs none of this: with the heirs it is one of every quorum.

## Telling the third place of a last resort

Naming it among the servers that must be off would be safe, but the tool can see that this word is false. A fence would
stop the main site once the link healed. So it bars its own process, as a successor would. That is stored already, outlasts
a restart, and ends only when a leader vouches for it again, which brings it the members.

## An emptied heir

A tiebreaker that was replaced while it and half of the standby were cut off looks just like one that saw a fire. Only the
other half's disks tell them apart. Having the leader need the former grantors until every store has heard would keep the
plain promotion, but with a dead tiebreaker and a dead replica it would need them for ever. So a standby that has lost half
of its disks takes the last resort.

## Lists after a whole log was kept

Listing nothing would hide the last writes of an heir that was put back to an old disk. Keeping the replayed calls in the
epoch would put them in every bookmark for good. So they are in the membership until every server has joined, and only if
the heirs had rebooted. Beyond 512 calls the list warns as before. So does one whose log parted before the epoch's start.

## What it costs

- Format 9 adds two fields to a membership, and one to a server's state.
- `--last-resort` is needed in more cases: a site that missed a change of members or an epoch, and one with half of its
  disks lost.
- An heir that was put back to an old disk can still hide a replaced tiebreaker.
