# Roles and sites

## The problem

In 0.7.0 every member was a voter, and none had a site. Losing the main site of two cost hours of copying, or a restore and new certificates for 300 machines. With servers at both, the lead
could settle at the far one, where a save took 856 ms and not 361. Two voters at one site could also acknowledge a write that the other site never saw.
IRIS, YottaDB, FoundationDB and CockroachDB all document a standby site.

## Roles are wishes, and votes follow

A move from three voters to three replicas is six changes of votes and a handover.

| Option | |
|---|---|
| The tool makes each change | A tool that dies leaves half a move |
| Joint consensus | One step, but every rule on [doubtful disks](doubtful-disks.md) reckons with single changes |
| **One entry sets all the roles, and any leader changes the votes to match** | Chosen |

On the way, a quorum needs both sites for some round trips. A link that breaks just then stops the cluster until it is back. Joint consensus has that moment too.

## Two voters at one site, and one at another

A majority can be at one site. So a commit needs a quorum *and* two sites, and so do an escrow's holders. Then what if the lone voter is away?

| Option | |
|---|---|
| The leader goes on at one site after some seconds | A fire often cuts the link first. The writes since would be acknowledged and lost, just when the promise matters. |
| Refuse the layout | Every cluster passes through it as it grows |
| **Wait, until an operator makes that voter a replica** | Chosen. `larch init`, `member` and `status` all say so beforehand. |

That order must take effect while nothing commits, perhaps under a new leader. And a lone voter that reboots must be vouched for, which took a commit. So the leader keeps two indexes:
what a quorum has *agreed*, which is enough for Raft's own business, and what is committed.

## The arbiter

A server whose store is lost already voted, kept its log, and led only until a sound server had that log. An arbiter is such a server that never asks for a store.

| Question | Chosen | Not chosen |
|---|---|---|
| Its place in the log | The roster file, written with the log | A store with only a bookmark. Taken for a real one, it would be an empty database that looks current. |
| It alone has the newest entries | It wins, replicates and hands over. That adds 190 ms on real processes, and 300 simulated. | Voters pull from it before the vote: a second way of replicating |
| How much log | All that two stores at two sites lack, until its disk is full | A fixed bound. Beyond it, a write would be on one machine. |

Under 30,000 requests/s for 8 s, an arbiter's memory peaked at 50 MB, and a follower's at 85 to 153.

At first an arbiter relayed nothing. So a leader that it alone could reach kept the lead, and expired every session.

| Option | |
|---|---|
| Such a leader steps down | Agents at its own site are then the stranded ones, and the arbiter would hand the lead straight back. Not built. |
| Agents keep a connection to the arbiter, as to any server | Hundreds of connections on the small machine, and it would be one of the usual detours. Not built. |
| **An agent dials it after 2 s without an attachment** | Chosen. Both sides of a split keep their sessions. On real processes under load the stall was 3.1 and 3.2 s, in two trials. |

At first its log was bounded only by its disk while a site was away. [That has changed](promotion.md#the-arbiters-log).

## What replicas cost

No commit waits for one, but the leader sent each of them every entry at once. These are its TCP segments for each entry, under the clinic load at 30,000 requests/s, in two to five runs on a busy machine:

| Members | Segments |
|---|---|
| Three voters | 3.0 to 3.3 |
| And three replicas | 5.8 to 6.0 |
| The same, with their entries gathered for 10 ms | 3.3 to 3.6 |

The leader's CPU time was too noisy to compare. A replica is also left out of unanimous elections, though restarted voters [ask the standby](promotion.md), and its complaints can't move the lead.

## The preferred site

Other sites stand 150 ms later. Writes already wait about 560 ms for old cache leases, so losing the main site costs 600 ms in the simulator. A leader elsewhere hands back after a probation that doubles.
The server that hands back counts the tries, since a preferred server that crashes each time would forget them.

An heir first needed syncs under 250 ms, and room on its disk. Once, on an overloaded machine, no heir was ready for a minute. I could not reproduce that in 40 trials, but such a test refuses every move when all disks are slow. It is now relative to the others.

## What the tests found

| Found by | Fault | Fix |
|---|---|---|
| Seeds | The tries of a handover kept the lone voter of a site from being vouched for, and waited for it | No try begins while nothing can commit |
| Seeds | Two stores were wiped, and the third was behind what the arbiters had dropped | They keep up to 1 GiB for any voter |
| Seeds | A flawed store ran ahead with the arbiter, and dropped the log that the sound one needed | It keeps that log, and the other may take its kept log |
| Seeds | A rebooted leader refused its data to the voter that had to vouch for it | A leader gives servers its data, verified or not |
| Seeds | An arbiter kept a leader whose name had moved | It dials again when a voter polls it |
| The rig | In a move that a split had held up, `larch status` said that the old site could be lost | It judges the present votes too |

The first four were deadlocks. Three came from one wrong habit of thought: that whoever is in a quorum has a store.

## The stalls that we measured

`tests/rig/site_stalls.py` gives the longest call of four clients, in ten trials at 3,000 requests/s. The sites are 20 to 40 ms apart, on one 32-core AMD EPYC machine with a load average of about 60. No session was lost.

| Layout | Event | Median, ms | Longest |
|---|---|---:|---:|
| 2 + 2 and an arbiter | None | 75 | 103 |
| | The main site falls silent | 695 | 724 |
| | The same, when only the arbiter has the last entries | 882 | 960 |
| | The second site falls silent | 101 | 111 |
| | A move, and back | 187 | 207 |
| 3 voters and 3 replicas | The standby falls silent | 58 | 72 |
| | A move, and back | 193 | 250 |

## How long a promotion took

`tests/rig/promotion_times.py` cuts the main site's power under the same load, at a load average of about 110. In five trials, the first write was acknowledged 11.2 to 11.4 s after `larch promote` began. One lost its last 35 ms of acknowledged writes, and four lost none.
