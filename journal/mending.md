# The cluster mends itself

## The problem

Of nine faults after which a majority was up, with every acknowledged write, six left no leader. etcd and CockroachDB go on in
all of them, since they trust a rebooted disk. And a dead server stayed unreplaced, even beside a replica that had all the data.

## Which cases are safe

The manual allows old disks on fewer than half of the voters. So an election is safe only if every quorum has a member here that is
verified, or more members here than may be old.

| Fault | Verdict |
|---|---|
| A power cut, and 2 of 3 or 4 of 5 return | A write may be only on the missing server and on old disks. It needs an operator. |
| Three of five reboot, and two return | The same. |
| One dies, and another reboots before the suspension | [The same](vouching.md#three-votes-cant-do-it). |
| **One dies, and a power cut follows the suspension** | Safe. Both steady voters hold every write and every change of votes, and at most one is old. |
| **One is back after the suspension, just as another dies** | Safe, but only if we give up other cases. See below. |

For those that need an operator, `larch status` now ends with the command. It asks that command's own planner first, so it names
none that would be refused.

**The two after a power cut.** This gives up a margin that we had beyond the manual: two disks that are put back to the same
suspension can now outvote a third that is off. A third that answers within a second still stops them. An empty disk doesn't count
here. It may be a server that was removed, and so no loss to the cluster, beside the one old disk.

## Standing in and vouching alone exclude each other

Server 3 is suspended. In one run, 2 is cut off, 3 stands in for it, and 1 and 3 acknowledge a write. Then 3 dies, and 1 reboots on a
copy from before. In another run, 1 just reboots. Servers 1 and 2 can't tell these apart. So while the third is away the cluster must
choose which second fault to outlast, and either choice is safe.

| While the third is away | A survivor reboots | Both do | One dies, and the third returns |
|---|---|---|---|
| Suspend it | Goes on | Goes on | Stops |
| Name one survivor that every quorum needs | Only if it is the other | Stops | Only if it is the other that dies |
| Keep its vote | Waits for the third | Waits for the third | Goes on, unless the third has rebooted |

So keeping the vote pays only if the third still has its witness, and can be started. We keep it when the server said that it was stopping,
and its machine still refuses connections. Neither sign is enough alone. A machine that is shut down stops its server first. And one
whose disk has failed refuses connections for days.

**Still needs an operator:** a server that crashed or was cut off for over 30 s, and is back just after another has died.

## A spare takes the vote

After a minute of silence the leader swaps the roles of the dead voter and a sound replica at its site. That is the change that an
operator would make, so it needs no new rule about votes or disks. The layout keeps its shape, and the dead server returns as the spare.
A voter that still polls another server is not dead. Nothing is swapped while another voter is joining, or `larch member replace` would end
with a vote too many.

A replica at another site would make every write pay a trip there, so it takes no vote.

## A rebuild that seemed to start again

A script that restarts a rebuild's source reported that everything was copied again, with its control too. It restarted the leader, but the
source is now a follower. So its one copy was never broken, and it took that copy's total for a second pass. With the real
source restarted at 60%, the server copied the other 40%.
