# A leader with a slow disk

**Problem.** On separate machines, a leader's disk was held to 20 operations a second for 5 s. It kept the lead, and calls waited 4.7 s.
A leader stepped down only when one write to its log took a second, or its store applied nothing for two.

## What the calls wait for

**A wrong guess** was the log. Two followers commit without it. We slowed one server's calls with a preloaded library: 450 ms for a sync, and 50 ms
for a read of a table, one at a time. The clinic ran at 40,000 requests/s on 20,000 patients, just after the leader had restarted. Each figure is
the longest request of one run, in ms, on a 32-core machine with other work.

| For 5 s the leader has slow syncs, and | Before | After |
|---|---:|---:|
| Nothing else | 16 | 14 |
| Slow reads of every block that RocksDB hasn't cached | 5,131 | 968 |
| Slow reads of a tenth of them | 4,150 | 688 |
| Slow reads of a hundredth | 54 | |
| Slow reads of every block, in one queue with the syncs, so that a log write takes a second | 1,457 | 1,454 |
| One follower is dead | 5,241 | 5,240 |

So with both followers well, calls queue behind the store's reads. We infer that this was the fault on separate machines, where it was not repeated.
In the last row every commit needs the slow disk, whoever leads. A set took 0.9 s, and the longest request waited for a lock that a save held.

## The options

| Option | Verdict |
|---|---|
| A shorter limit on one write | With every disk slow, nobody could lead. And stepping down costs an election and the wait for leases, 560 ms. |
| Time the store's reads | Followers read little, so there is nothing to compare with. A database larger than memory looks the same. |
| Followers report their sync times | A new field, and so a new format, for what the leader already sees in its commits. |
| **Compare the leader's sync of an entry with its commit** | Chosen. It needs no message, and can fire only if a quorum of followers is quick. |

Only the last was built. Its handover took 2 to 3 ms in these runs. [One test of a leader](one-test-of-a-leader.md) has since replaced it.
It also moves the lead in the first row, where that gains nothing yet: a sync says nothing of which reads will miss next.

## All the rules, as of 0.8.0

A leader gives way, if others do better, when:

| For | This holds |
|---|---|
| 1 s | Its syncs are *late*: five times as long as their commits, and over 250 ms plus 50 ms for each MB ahead. It hands over at most once a minute. |
| 1 s | One sync has taken four times as long as a quorum of followers need. After 3 s it also counts on those that it can't hear, at most once a minute. |
| 1 s | Commits wait over 250 ms for a slow disk, only because it can't hear servers that a quick follower can. |
| 2 s | Its store has applied nothing, and a follower's is past that entry. |
