# A bad block must not cost a vote

**Problem.** One bit was flipped in a cold table of each of two servers. The cluster served on, until `larch verify` read them. Both servers stopped, and at their next start each set
aside its store *and its sound log*. With two of three logs gone, nobody could be elected. One replaced disk and one bad block on the leader ended the same way, since the rebuild reads every block.
Each step was as documented. The mistake was to treat the folder as one thing, when Raft's promises are all in the log.

| Option | Verdict |
|---|---|
| Have `verify` stop one server at a time | Leaves the rebuild's case, and two bad reads by chance. |
| Keep the log, but still stop at once | A routine check would take two of three servers down together, and throw away stores that are all but whole. |
| Mend the range from a peer | The only way when no store is sound, and seconds in place of hours. But a peer has the range as of a later entry, and the entries between may read it. That needs a design of its own. |
| **Give Raft the store's health, apart from the log's** | Chosen. |

A check of whole files runs beside RocksDB, so what it finds has shaped no answer. That store is only *flawed*, and serves on. `verify` now makes that check before its digest, which would meet the block and stop the server.
A store that a read has stopped on is *lost*, since a replay or a compaction would meet the block again.

**A flawed store keeps applying while it is replaced.** The first design reused the rebuild, which stops applying. Two followers would then be hours behind, and a crash of the leader would be an outage.
Installing a copy that is older than what has applied would spare the pause altogether, but a follower's read could then be dated by one store and answered by the other. So applying stops only for one last, short pass.

**A server without a store must be able to lead.** It is often the old leader, so its log is the longest, and it would vote for nobody else. It could copy from a follower first, but that is hours without a leader.
A leader whose store is far behind already hands over, and this one is only further behind. It does need the members and the cluster's origin, which only the store had. The file `roster` now has them too.

**What the simulator found.** Its new fault loses stores on all servers but one. Four of the first 3,000 seeds got stuck, all in one way. A transfer needs a commit. The commit needed a third
server, since the leader or its heir was unverified. And that server needed a copy of a store, which this leader couldn't give. Such a leader now steps down after a second, once a sound server has its whole log. Then 12,000 seeds passed.

**A wrong test.** The first process test damaged a table of level 0, and half the time a compaction read it before `verify` did. That is a real read, and stops the server.

**Still open,** for damage that [parity](mending-blocks.md) can't mend:

- If every store is flawed, the cluster serves but nothing is mended, and each server stops when a read or a compaction meets its block.
- If the only sound server was away for longer than the others keep their logs, it can't be brought up to date.
- It costs a copy of the whole store, and room for it.

## Flawed and lost stores

| The store is | Found by | Meanwhile its server |
|---|---|---|
| Flawed | The scrub, `larch verify`, a backup or a rebuild | Applies the log and can lead, but hands over to any server whose store is sound. |
| Lost | A read of the bad block, which stops the server, or the next start | Votes and takes entries. It leads only if its log is the longest, until a sound server has that log. |

Either is rebuilt once a sound server leads. A lost store is just made again if the log reaches back to its first entry.
