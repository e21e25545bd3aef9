# One server is dead, and another reboots

## The problem

After a boot, a server can't know that its disk is the one that it last wrote, so it [counts for nothing](doubtful-disks.md) until others vouch for it. In 0.7.0 that took a verified majority.
So one dead server and one reboot stopped a cluster of three until a person acted. A machine stays dead for hours or days, and any patch night could then stop the hospital.

## A majority is more than is needed

Those who vouch must hold every acknowledged write and every vote. That takes one member of every quorum: of *n* votes, *n* - quorum + 1. For 3 and 5 that is a majority. For 2 it is 1, and for 4 it is 2.
The same set will do as the verified part of an election, and its other votes may come from any disks.

## Three votes can't do it

Take servers 1, 2 and 3, and suppose that any two verified ones may go on without the third.

- In one run, 1 is cut off. Servers 2 and 3 acknowledge a write. Then 2 dies, 3 reboots on a copy of its disk from before the cut, and 1 is back.
- In another, 2 dies and 3 reboots on its own disk. Nobody wrote anything.

Servers 1 and 3 have the same disks and memories in both runs, and hear the same silence. If they recover in the second, they lose a write in the first, with only one bad disk. So no rule gives both
"any two may go on" and "a reboot beside a dead server recovers". Whether the third is an arbiter makes no difference.

It follows that the first must be given up *beforehand*, by the two that are left. That needs some time between the death and the reboot. If they come together, three servers can't recover alone,
and the manual recommends five votes, of which two can be arbiters.

## Options

| Option | | |
|---|---|---|
| Trust the disk after a reboot, as plain Raft does | Loses writes after a snapshot is put back | Refused |
| Only recommend five votes | Leaves the default cluster as it was | Not enough |
| A server that stops cleanly tells the other that it will promise nothing more | Does nothing for a crash, or a loss of power | Not built |
| Name one survivor that every quorum must include | Recovers only if the other one reboots | Not built |
| **Suspend the dead server's vote** | Two votes are left, the quorum is still two, and either can vouch for the other | Chosen |

The leader suspends a vote only when two of three are left. So the quorum never shrinks, and a write is on as many disks as before.

**The price** is the case that the proof gives up: the suspended server returns, but only after a second has failed. Before, those two could go on if the first had not rebooted. Now they wait for the second, or an empty folder
in its place, or a forced election. A machine that was dead has rebooted anyway, so this costs only a long partition or a long stop of the process.
The wait of 30 s is a judgement, not a measurement: longer than a restart of a process, and far shorter than a repair.

At first, silence meant silence to the leader. With 2 + 2 and an arbiter, a link between the sites that was down for 30 s then cost the far site a vote, and the loss of the main site
left no leader: the very case that the arbiter is for. Followers already told the leader who polls them, so such a server now keeps its vote.
One that was suspended while nobody heard it still has to reach the leader to get it back.

## Half is not enough while votes change

Server 3 returns, and the leader, 1, logs its vote. Servers 1 and 3 are now a quorum, and commit without 2. Server 2 still believes in two votes, and would vouch alone for 1 on an old disk.
The mirror image holds for a suspension that never committed.

| Fix | |
|---|---|
| A change needs the old quorum too | [Rejected before](bugs/k33-two-voters-and-a-learner.md): after a restart nobody knows that it committed |
| **A *steady* mark**, set by a second entry and cleared by a committed one before the next change | Chosen. Whoever has the mark needs to reckon with no other membership. It costs two more entries for a change, and only between two votes. |

`Vouching.NobodyVouchesAloneWhileAVoteIsGivenBack` tells that story, and catches the planted bug `vouch_while_votes_change`.

## What the simulator found

- **Suspension made five servers worse at losing two disks** (15 of 13,500 seeds, all of them stuck and none wrong). Among four votes, a unanimous election reckons that an unseen removal may have left a quorum of two.
  Now no change makes the quorum smaller while a vote is suspended, so it need not reckon so. I had expected the trouble to be in safety, and none was.
- A forced election may need the suspended server. So it counts that vote, and its first entry gives it back. I found this one by reasoning.

## Not among four votes

At first five votes suspended one too, and two of any four could vouch. That lost an acknowledged write to two faults that five servers should outlast:

1. Server 4 is dead and suspended, and 5 is cut off. A new process takes 3's place while the old one runs on. Servers 1 and 2 vouch for it, and the three commit.
2. Server 2 loses its disk, and the old 3 gets its address back. Now 3 and 5 know of no bar, so with 2's vote they elect a leader that lacks the write.

Leaving barred votes out of the count would not help, since no voter there knows of the bar. So only two votes are ever steady, and only three suspend one.
The price is that a reboot stops three of five, or three of four, as in 0.7.0, unless an operator has first made the missing voters replicas.
`Admission.FiveServersOutlastAReplacedProcessAndALostDiskAfterALongSilence` tells the story.

## Left as it was

- A power cut while one was dead needed that server, until [the two were let elect alone](mending.md).
- **A bar on an old process is known to fewer.** If a server is replaced while its old process runs on, one of two may admit the new one. The old one then counts as a bad disk until it is stopped:
  with a second bad disk, which is more than three servers allow for, it could help to elect a leader that lacks writes.
