# Our own Raft

**Problem.** Reads must skip the log, which needs a leader lease. A server with an old disk must not vote. And the
simulator must run the shipped code, so it can own no thread, clock or socket.

**Options.** None of the others was built or measured.

| Option | Why not |
|---|---|
| Debian's `libraft`, in C | It has no lease and no notion of an unverified server. Both change who may vote and whose acknowledgement counts, so we would keep a fork of its core. |
| A C++ library | `apt-cache search raft` finds none, and the build uses only Debian's packages. |
| Our own | Chosen. The risk is subtle bugs, which the simulator is there to find. It found two: see `doubtful-disks.md`. |

## Election timing

A crash must stall clients for under a second, and a new leader still has to wait out the caches' leases. We timed
2,000 leader crashes for each row, from the crash to the next leader, in the unit tests' harness. That is simulated
time, where a message and a sync take 1 ms each. The timeout was 300 ms, plus up to the jitter.

| Jitter, ms | 3 servers: p50, p99, max | 5 servers: p50, p99, max |
|---|---|---|
| 10 | 285, 312, 315 | 284, 309, 315 |
| 50 | 299, 341, 352 | 292, 328, 349 |
| 150 | 325, 423, 450 | 308, 390, 421 |
| 300 | 371, 558, 584 | 330, 500, 548 |

We expected split votes at a small jitter. There was none in any row: of two servers that poll at once, the one with
the higher id gives way before any term changes. We kept 150 ms all the same. The harness's network is even and a real
one is not, and the same span is the leader's patience with silent followers, which should outlast a hiccup.

## Other choices

- **A follower answers entries once, when they are synced.** An early reply for the lease's sake would double the
  replies. If the sync takes longer than a heartbeat, it answers anyway, so slow disks don't cost the lease.
- **The leader applies what two followers have synced,** without waiting for its own disk. So a store can be ahead of
  its log, and of its term. A follower therefore compares terms even below its commit index: skipping that, as is usual,
  could acknowledge a deposed leader's entries.
- **Raft never starts a transfer by itself.** The first version (1ca4b88) handed over when its disk stalled or it was
  removed. But a transfer cuts the lease short, and the agents' cache leases are counted from that lease's end. Now it
  only steps down, and the server drains the caches before it asks for a transfer.
- **Snapshots have no message.** The leader marks a probe as its oldest entry, and a follower that can't match it
  fetches the store outside Raft.

## The times and limits of 0.8.0

| What | Value |
|---|---|
| Heartbeat | 50 ms |
| Leader's lease, from sending a message that a quorum answers | 250 ms |
| No vote, after hearing a leader or starting | 300 ms |
| A follower stands after silence for | 300 to 450 ms; 150 more away from the preferred site, and 300 more without a sound store |
| A leader steps down without word from a quorum for | 450 ms |
| A leader steps down with a quorum but no lease for | 1 s, and up to 64 s if that recurs |
| A new leader hands over if a follower has applied its first entry, and it hasn't, for | 700 ms |
| An election takes the votes of unverified servers that missed its poll for | 1 s |
| One try at a transfer holds up writes for at most | 300 ms, plus up to 3 s for two of its target's syncs |
| A transfer is given up after | 5 s |
| Sent to one follower and not yet on its disk | 8 MiB |
| Deposits kept by one follower | 256 KiB |
| Log kept in memory | 64 MiB |
| Log kept behind the store | 256 MiB |
| The same, while a live follower needs it | 16 GiB |
| The same, while an archive lacks it | 4 GiB |
| The same, while the disk is nearly full | 1 MiB, or 8 MiB for a live follower |
| Log kept by an arbiter | All that two stores lack, and 256 MiB more, or 1 GiB while any voter lacks it |
| A silent site's voters become replicas when an arbiter holds for it | 4 GiB |
| Entries for a replica gather for | 10 ms |
| A silent server's vote is suspended after | 30 s |
