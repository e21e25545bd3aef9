# Doubtful disks: what broke the first rules

**Problem.** A server that returns with an old or empty disk must catch up before it votes. With that switched off
(the planted bug `vote_from_old_disk`), the simulator commits two different entries at one index within its first 200 seeds.

**The first rules** had only been reasoned out. A starting server is unverified. A per-boot witness verifies it, or an
entry that a majority committed without it. Without a leader, an election needs a majority plus one vote for each
unverified voter, or all the voters. The first half of that comes down to a verified majority, which is how it is coded.
`docs/internals/replication.md` has the rules as they are now.

## Found by the simulator

1. **"All the voters" is too few** (3 of 40,000 seeds; fixed in 5875c44). A leader logs the removal of server 3 and is cut
   off. Servers 2 and 3 go on committing. Server 2 loses its disk. The old leader believes in two voters, gets both votes,
   and overwrites committed entries. With one bad disk in three, that is well within the assumptions. A promotion that the
   candidate missed does the same. Now learners vote too, and so does a removed server until a second entry shows that its
   removal committed.
   - Asking the previous membership for ever is safe, but after each replacement every power cut would need an operator.
   - Asking it until the commit index passes the change doesn't help: a power cut loses the commit index.
2. **That fix could deadlock** (1 of 30,000 seeds; fixed in 39b24ba). The removed server had the longest log, so it refused
   everybody, and as no member it couldn't stand. Whoever's vote is needed may now stand.
3. **One doubt remains** (9 of the same 30,000). With two voters and a new, empty learner, one voter loses its disk. The other
   can't rule out that those two were once a quorum, so an operator must decide. We left it at first; [promotion in two steps](bugs/k33-two-voters-and-a-learner.md) ended it.
4. **Forcing can hand the lead to a removed server** (1 of 100,000 seeds). The simulated operator forced a server on an old disk,
   which then voted for a removed server that was still running. It is [fixed](bugs/k32-forcing-a-removed-server.md).

## Found by reasoning, while writing the code

5. **A forgotten vote can complete an older election.** Server 3 helps elect server 2, loses its disk, and then gets a late
   request from an earlier term, which its vote makes unanimous. Now votes count for 1 s, and an unverified server waits that
   long before it votes. It adds a second to recovery from a power cut. Without the wait,
   `AForgottenVoteCannotCompleteAnOlderElection` fails.
6. **A good disk could be condemned.** A crash after cutting the log and before updating the witness looks like lost data. Now
   the witness is lowered first, at the cost of one more sync for each cut.
7. **"Known to be bad" must be on disk.** After one restart, a folder that was empty looks merely old.
8. **A vote is never granted twice, and names the start that asked for it.** Plain Raft repeats a vote for the same candidate,
   but a candidate on an old disk may already have led that term.
9. **The witness must be matched, not exceeded.** An old disk can end in a higher term than the entry that replaced it, so the
   log must contain the witness's very entry.

## A fault of the simulator

One seed gave a term two leaders. Server 3 had voted while unverified, which no witness records, and then got back an older folder that matched its witness.
The simulator took it for caught up, and spoilt the disk of the server that it had voted for. Two forgotten votes of three are beyond the assumptions. One is harmless: an unverified vote
counts only in a unanimous election, so all the others remember that term. The simulator now counts such a server as behind until it regains the term (97fe9b7).

## A wrong guess

We thought that a forgotten vote also broke verification by a leader, and made that wait a second too (1ca4b88). The test for it
could not be made to fail. Every voter that the old candidate still needs either voted before the vouching entry, and so refuses
that entry, or holds it, and so refuses the candidate. The wait went in 0c81d8d, and a rebooted server counts again after a few
round trips.

## A clone, and a snapshot of memory

**A copy of server 3 at another address lost 283 of 778 acknowledged orders.** It dialled the leader, which vouched for it. The real server 3 later came back with a valid witness, and helped to elect
a leader without those orders. The old leader then cut them from its own log without a word.

| Way to tell the member from its copy | Verdict |
|---|---|
| The connection's source address | NAT, proxies and several servers on one host make it meaningless. |
| Each server dials its own address | A clone resolves its own name to itself, and a container may not reach its outside address. |
| Receive only on dialled connections | Sound, but replies would no longer carry TCP's acknowledgements, which costs packets. |
| Learn the start's nonce on the dialled connection | A clone of memory has the same nonce. |
| **The dialled process names its newest call to us** | Chosen. Each accepted connection is proved by itself. |

The price is that a link which can be dialled only one way no longer works. What is left is one address moved from machine A to B and back, without a reboot of A. To catch that, the log
would have to record each member's vouchers, and every vote be checked against them.

**Stopping at a contradiction.** Our first thought was to stop at any conflict at or below the commit index. But a store can be ahead of its server's term, and a deposed leader may then rightly
lack those entries. So a server stops only if it heard of the commit in a term that the sender must respect, or the sender calls its own entry committed. A crash takes the store back
to its last flush, which is why the old leader didn't know; the witness now carries the commit index.

**A reverted snapshot of memory** brings back the witness with the disk. The VM generation id would be the exact sign, but Debian 12's kernel shows it to an unprivileged process nowhere that we know of. So we
compare clocks, which can't tell a revert from a long pause, and treat both as a reboot. The server starts again rather than doubting itself in place, since its memory may be older than a data disk that was left out of
the snapshot. This was tested with a mocked wall clock and with given readings, not on a hypervisor.

**A wrong turn.** The witness's new `flock` first shared a descriptor with its mapping. A killed process's memory outlives its descriptors by some milliseconds, so a quick restart was refused.

## The finer rules, as of 0.8.0

A disk is *known to be bad* if it was empty, had a damaged log, fell short of its witness, or was replaced by another process's. The server records that
until it is verified. A unanimous election fails if known-bad disks could have been a quorum, and empty folders
never form a cluster. `larch status` then says which servers are missing or bad.

A forced election's term is the microseconds since 2025 by the operator's clock, and at least a million above the highest that the tool sees, so a
missing server can't have reached it. The forcing lasts until a leader commits, and outlasts a restart but not a reboot. Its first entry begins an *epoch*, as a restore does, and
dooms every session. Fencing numbers and session ids leap.

An unverified server casts no vote for its first second, by when no election that it has forgotten will count one.

A server that has committed entries which its leader lacks exits with code 65. It stops in the same way if the leader has another entry with the same index and term, as after a snapshot of its memory was put back. One that
is so far behind that it needs a copy can compare only terms and epochs. It stops if it has committed in a later term than the leader's log begins in, or if an
election was forced meanwhile, even if it only lagged.

A server that has fallen behind may not know the present members. So while it has no leader it also takes Raft's messages, and nothing else, from a server that shows the last password that it knows to be committed.
Every log that could win its vote has that one. A server with no data has none, and follows any server that calls.
