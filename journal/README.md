# Journal

One entry for each key decision: the problem, the options with their numbers, what was chosen, and what failed.
An entry is of its time, so some describe code that a later one replaced. [The manual](../README.md#documentation) has today's product.
[bugs/](bugs) has a short note on each bug, which says so if it is still open.

## Start here

These twenty decisions shape the rest.

| To learn why | Read |
|---|---|
| A chart's wait is the number that counts | [The job](job-and-target.md) |
| The tree has no shards | [One replicated group](one-replicated-group.md) |
| Raft is not a library's | [Our own Raft](own-raft.md) |
| A rebooted server may not vote at once | [Doubtful disks](doubtful-disks.md) |
| A write can be answered before it commits | [Escrow](escrow.md) |
| A standby needs a third place | [The tiebreaker](tiebreaker.md) |
| A promotion gives up what was under way | [Committed epochs](committed-epochs.md) |
| Calls apply once, and in order | [A session's order](session-order.md) |
| Leases outlast failovers | [Leases at a new leader](leases-at-a-new-leader.md) |
| Locks live in one tree | [The lock table](lock-table.md) |
| Transactions are optimistic | [One transaction](transactions.md) |
| A cached read is never stale | [The cache's leases](cache-leases.md) |
| Reads stay on the program's machine | [Shared memory](shared-memory.md) |
| Followers answer reads | [News from any server](news-from-any-server.md) |
| The store has no log of its own | [RocksDB](storage-engine.md) |
| M programs need no edit | [The session inside GT.M](inside-gtm.md) |
| An M process can be rewound | [Rewinding](rewinding.md) |
| M waits about once for each output | [Runs](runs-and-claims.md) |
| An upgrade stops nothing | [Rolling upgrades](rolling-upgrades.md) |
| The core touches no socket, disk or clock | [The simulator](simulator.md) |

## The job and the shape

- [The job, and the number that counts](job-and-target.md)
- [One replicated group holds the whole tree](one-replicated-group.md)
- [Numbers, stepping and reading extracts](tree-rules.md)
- [A session's order is kept by its client](session-order.md)
- [Formats that can grow](extensible-formats.md)
- [Upgrades that stop nothing](rolling-upgrades.md)

## Replication

- [Our own Raft](own-raft.md)
- [Doubtful disks: what broke the first rules](doubtful-disks.md)
- [The seconds after a power cut everywhere](power-cut.md)
- [A leader with a slow disk](slow-disk.md)
- [One test of a leader](one-test-of-a-leader.md)
- [A quicker failover, with the same timers](quick-failover.md)
- [Batch jobs yield to people](batch-jobs.md)
- [Outlasting a cut](outlasting-a-cut.md)
- [When a server's host starves it](busy-hosts.md)
- [Escrow: taking a round trip out of a serial write](escrow.md)
- [Escrow for kills, groups, pipelines, increments and locks](escrow-for-more.md)
- [A warning that nobody heard, and a pause that no clock counted](unheard-warnings-and-pauses.md)
- [Retiring a key](retired-keys.md)
- [Roles and sites](sites.md)
- [One server is dead, and another reboots](vouching.md)
- [Epochs](epochs.md)
- [An epoch begins at a committed entry](committed-epochs.md)
- [Promoting a standby](promotion.md)
- [A site serves only while two of three places agree](tiebreaker.md)
- [A day of log, outside Raft](kept-log.md)
- [What a takeover may pass over, and what it may keep](takeovers.md)
- [A server may send only what its role needs](roles-of-peers.md)

## Transactions and deferred writes

- [Serializable blocks](serializable-blocks.md)
- [One transaction, checked by spans](transactions.md)
- [What 0.8.0 costs plain work](cost-of-0.8.0.md)
- [A turn that outlasts a wait for a lock](turns-and-locks.md)
- [A write takes effect when it is logged](reads-wait-for-logged-writes.md)
- [The client's transaction](client-transaction.md)
- [Python's blocks](python-blocks.md)
- [Deferred writes](deferred-writes.md)
- [Bounding stored replies by bytes](large-replies.md)
- [Counting the round trips that are left in a save](trips-in-a-save.md)
- [A block's tries see one instant](blocks-see-one-instant.md)

## Locks

- [The lock table: one tree, and a referee](lock-table.md)
- [Lock queues: one watch a waiter, and cycles through queue order](lock-queues.md)
- [Many locks at once](many-locks.md)
- [Handing over a hot lock](hot-lock.md)
- [A grant brings what its holders read](what-a-grant-brings.md)
- [A new leader gives every lease 5 s](leases-at-a-new-leader.md)
- [One queue for a lock](berths.md)
- [A shared table has a reserve beyond its limit](shares-of-tables.md)

## Merges and walks

- [Writes into a running merge](copy-on-write-merges.md)
- [Knowing that a huge merge fits without reading it](merge-limits.md)
- [Work that a request's size doesn't show](scouts.md)
- [Fast walks that others don't feel](walks-and-bystanders.md)

## The cache

- [The leader's side of the cache](cache-leases.md)
- [What grows with time](lease-table-over-time.md)
- [How much to read ahead, and when to stop leasing](read-ahead.md)
- [Fetching ahead along an index](fetching-ahead.md)
- [The server follows pointers](following-pointers.md)
- [One machine's misses teach the others](itineraries.md)
- [The record as the unit of caching, and holes](records-and-holes.md)
- [Send the writes, in place of a refill](mending-pieces.md)
- [Leases or news, for M](leases-or-news.md)
- [Reads of hot records, after the cuts](hot-records.md)
- [Copies of hot subtrees on the server](hot-store.md)
- [Sending fewer bytes for a range](range-bytes.md)
- [Between client and agent: copies checked in shared memory, and rings](shared-memory.md)

## The leader and the network

- [The event loop: Asio, with turns and a short spin](event-loop.md)
- [Spinning before sleeping](spinning.md)
- [Batching without delaying a lone request](batching.md)
- [Fewer wake-ups in a server's turn](wake-ups.md)
- [Work taken off the applying thread](applying-thread.md)
- [What overloaded the leader, and who answers reads](leader-overload.md)
- [What the leader's packets were, and which could go](leader-packets.md)
- [When to send agents to followers, and how many](spreading.md)
- [One outbox, and one setting for networks that run out of packets](outbox.md)
- [Making a leader's packets independent of idle agents](idle-agents.md)
- [A storm of heartbeats after a failover](heartbeat-storm.md)
- [When a follower that carries agents is lost](lost-follower.md)
- [What floods of writes and of pages broke](floods.md)
- [Thin links, distant leaders and damaged bytes](bad-links.md)
- [Which of the leader's speed mechanisms pay](cutting-mechanisms.md)
- [Carriers: sockets and TLS leave the core thread, but only under load](carriers.md)
- [What limits the leader once its networking has moved](leader-roofline.md)
- [What a hospital action costs the leader](cost-of-an-action.md)
- [One memory of writes, and no second thread in a commit's way](one-memory-of-writes.md)
- [Less work for each action on the leader's core thread](the-core-thread-again.md)
- [Why overload outlasted its cause](overload.md)
- [A door in the agent, and no real lock for slowness](a-door-in-the-agent.md)
- [A cache is a copy as of one position, from any server](news-from-any-server.md)
- [Stewards: followers owned their agents' ranges](stewards.md)

## Storage

- [RocksDB, without its write-ahead log](storage-engine.md)
- [How the log reaches the disk](log-files.md)
- [Storing sessions and locks: one record a commit](session-journal.md)
- [A B+ tree as RocksDB's memtable](memtable.md)
- [Seeking past deleted keys](deleted-keys.md)
- [The store rewrote itself after every flush](early-compaction.md)
- [Cuts in storage](storage-cuts.md)
- [Pacing bulk loads, and a session that was born expired](bulk-load-pace.md)
- [Disks that fill together](full-disks.md)
- [A log that nobody reads](unread-logs.md)
- [The cluster mends itself](mending.md)
- [One policy for the store's own compactions](compaction-policy.md)
- [A flipped bit that hid half the database](damaged-blocks.md)
- [A bad block must not cost a vote](damaged-stores.md)
- [Bad blocks are mended from parity, not from a peer](mending-blocks.md)
- [Reads that the applier must not make](cold-keys.md)
- [How large a database has been run](big-databases.md)
- [Terabytes of tables](many-tables.md)

## Backups and tools

- [Rebuilds and backups copy RocksDB's files](copying-files.md)
- [Going back to any moment](log-archive.md)
- [A clone borrows a server's tables](clones.md)
- [A folder of backups is encrypted beneath the code that uses it](encrypted-backups.md)
- [A time needs readings that agree, and numbers follow one clock](clock-steps.md)
- [One record of what changed, for the feed and for history](feed-of-changes.md)
- [Telling a header from data](imports.md)
- [Moving in by building tables](building-tables.md)
- [Moving in while the site works](moving-in-live.md)
- [What a move does with a database's definitions](definitions-in-a-move.md)
- [Reading all of a large store](verify-and-extract.md)
- [Metrics, certificates and the install page](operations.md)
- [Who is busy](who-is-busy.md)
- [Programs time their own waits, and labels ride on requests](waits-and-labels.md)
- [Who read this chart: notes ride on pings](record-of-access.md)
- [Rights](rights.md)
- [A note is in a file before the program has the answer](wills.md)

## Clients

- [The C API and the Python package](language-bindings.md)
- [SQL is PostgreSQL's, through a foreign data wrapper](sql.md)
- [The client's loop runs none of the program's code](client-loop.md)
- [What a session's queue knows of its program](queue-without-threads.md)
- [Python's `lock` raises at its timeout](lock-timeouts-raise.md)
- [Threads and tasks that share a session exclude each other](shared-sessions.md)
- [Every lock call, count and unlock carries its holder](holders.md)
- [An OMI update has a deadline](omi-deadlines.md)

## M

- [GNP and OMI in the agent](gateways.md)
- [Running the session inside GT.M](inside-gtm.md)
- [The library inside YottaDB](inside-yottadb.md)
- [Deferring an unmodified M program's writes](gtm-deferred-writes.md)
- [Two ways in which an M `LOCK` lied](stray-lock-timer.md)
- [What the ports still got wrong in 0.7.0](ports-next-steps.md)
- [Removing the GNP port, and what OMI assumes](no-gnp-port.md)
- [An OMI program lives as long as its connection](omi-connections.md)
- [Naming the cluster in `larch.gld`, and a quick login](cluster-id.md)
- [Hosts that load the engine, and YottaDB's C API](hosts-and-apis.md)
- [One error for Ctrl-C in a wait](events-in-waits.md)
- [Taking M's references before they become messages](m-references.md)
- [Scratch globals without a local file](scratch-globals.md)
- [`TSTART` in an unmodified engine](m-transactions.md)
- [An M commit takes no lock](commits-take-no-lock.md)
- [Real FileMan](fileman.md)
- [Jobs across machines](jobs-across-machines.md)
- [An M commit takes its names back](commits-take-names-back.md)
- [One M command is one call](one-command-one-call.md)

## Runs

- [Rewinding an unmodified engine](rewinding.md)
- [Saving an M process's memory](rewinding-memory.md)
- [Runs: guesses, locks, the clock and turns](runs-and-claims.md)
- [Where a run's trips went](fewer-trips.md)
- [Failovers under contention](failovers-under-contention.md)
- [What an M process does in a run](m-runs.md)
- [When runs pay](when-runs-pay.md)
- [The clock after a write](clock-after-a-write.md)
- [The clock is a read](the-clock-is-a-read.md)
- [An M process keeps a floor, and takes no lease](inputs-and-floors.md)
- [A crowd keeps its runs](crowds-keep-their-runs.md)
- [A slow turn is skipped, and a crowd waits in the claims](slow-turns.md)
- [The leader says which counters are busy](busy-counters.md)
- [Output waits in its run](output-in-runs.md)
- [Files and routines that a run reads](inputs-of-runs.md)
- [What an M process computes](m-computing.md)
- [Checking runs](checking-runs.md)
- [One exit for a try that only reads](one-exit-for-reads.md)
- [A write applies only after the output before it](writes-follow-output.md)

## Tests

- [The simulator: how to check, and how far to trust it](simulator.md)
- [Simulating the M library](simulating-the-m-library.md)
- [The fault rig and its checker](fault-rig.md)
- [The soak](soak.md)
- [A soak of the hospital](soak-of-the-hospital.md)
- [Building in batches, and overlapping CI](build-and-ci-time.md)
- [Tests that depend on chance](tests-that-depend-on-chance.md)
- [The size of `src`, and its assertions](size-and-assertions.md)
- [The last check of 0.8.0's promises](last-check.md)
- [A newcomer's trial of the manual](manual-trial.md)
- [Second readings of the tests that 0.9.0 changed](second-readings.md)
- [Second readings of the tests that 0.10.0 changed](second-readings-0.10.0.md)
- Where 0.8.0's documents [promised less](weaker-promises.md), and [contradicted each other](contradictions.md)
- [Checking transactions in the fault rig](checking-transactions.md)
- [Four of the finders' scripts that the fixes outdated](scripts-that-the-fixes-outdated.md)

## Benchmarks

- [The clinic workload, and how peers are compared](clinic-workload.md)
- [How the benchmarks work](benchmark-methods.md)
- [0.8.0 beside 0.7.0, the first version and the peers](side-by-side.md)
- [0.10.0 beside ZooKeeper and PostgreSQL](peers-0.10.0.md)
- [What the fixes of 0.9.0 cost](cost-of-0.9.0.md)
- [What 0.10.0 costs](cost-of-0.10.0.md)
- [What 0.11.0 costs](cost-of-0.11.0.md)
- [What fewer waits gain and cost](fewer-waits-timed.md)
- [What following the log and skipped turns gain and cost](following-timed.md)
- [0.10.0 as released, beside its last landing](the-release-timed.md)
- [The clinic in M](m-clinic.md)
- [A benchmark with the shape of VistA](hospital.md)
- [Real VistA, by hand](real-vista.md)
- [The baseline: 09bc493](baseline.md)
- [The clinic's peak did not fall in 0.4.0](clinic-peak.md)
- [What the runs on many machines taught](many-machines.md)
- [Release 0.8.0 on many machines](machines-0.8.0.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [The goals for 2 TB, and what 0.8.0 reached](goals-at-two-terabytes.md)
- [Why long runs slowed down](slow-hosts.md)
- [The stalls that 0.5.0 measured](stalls-of-0.5.0.md)
- [Heavy uses beside a bystander, on release 0.6.0](stalls-of-0.6.0.md)
- [Past comparisons](past-comparisons.md)
- [Figures that the manual once had](past-figures.md)
- [Runs on many machines, up to release 0.6.0](past-machine-runs.md)
