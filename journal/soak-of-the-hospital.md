# A soak of the hospital

[The soak](soak.md) drives the clinic, with small rounds of the hospital beside it. Before 0.10.0 the question was whether one long hospital at Larkfield's peak stays right and level. A model that wrote none of the code ran it.

## Method

It used the soak's cluster, faults, samples and final checks: three voters, a standby, a tiebreaker, backups, the archive and the feed. The load was the hospital's `mix` with `--transactions --library`: 3,000 terminals on 24 agents, 20,000 patients and 130 actions a second. Servers had `memory = "256MiB"`, and agents `--cache 64MiB`. The script that joined the two is not kept.

It had about five cores of a busy 32, at a load average of 28 to 161. So its waits say little of a quiet machine.

## Two runs failed

Both were of 41bd865a, through the rig's proxies. Neither had an error or lost a session, but I ended them early, so their answers went unchecked.

| Run | What happened | Likely cause |
|---|---|---|
| All processes shared 4.5 cores | It carried the peak for five minutes. After an outage of 16 s it fell to 5 actions a second, and stayed there for the six minutes that I waited. | The backlog starved the servers, and the lead moved 60 times. |
| The M processes had a share of their own | After an outage of 24 s it stayed at 50 to 100 a second. A save waited 307 s. | The proxies made a commit take 50 ms, so the task queue's header passed only about 9 turns a second. |

That was before agents kept an overload's queue. I didn't repeat either with it. A form with 1,500 terminals recovered within 30 s on both builds, so it shows no gain.

## The third

It ran 7c8b1dc4, also from before that queue, with `--direct`, so without partitions. It had 52 minutes, since the first two had used the rest of the hour. It carried 129 actions a second through 239 faults, four of them outages of all servers for 20 to 29 s. No terminal lost its session or saw an error, and the longest wait was 37 s. Every answer of its 403,000 actions was right, and the feed's copy, every server and a restore equalled the database.

| In each quarter of the 39 steady minutes | 1 | 2 | 3 | 4 |
|---|---:|---:|---:|---:|
| A view's median and p99, ms | 14, 94 | 9, 61 | 13, 81 | 32, 145 |
| A save's | 21, 152 | 15, 88 | 18, 109 | 42, 251 |
| The machine's load average | 72 | 69 | 71 | 123 |
| The leader's private memory, MB | 536 | 678 | 735 | 785 |
| A follower's | 409 | 541 | 534 | 540 |
| The largest agent's | 46 | 66 | 82 | 89 |
| An M process's, mean and most | 2.1, 3.8 | 2.2, 4.7 | 2.2, 5.7 | 2.3, 7.1 |
| Descriptors of the leader, an agent and an M process | 95, 152, 12 | 98, 152, 12 | 101, 152, 12 | 102, 152, 12 |

Waits rose with the machine's load, and a save's median was 11 to 42 ms again in the last storm, but for just after an outage.

**Memory did not all level off.** The soak's own test found 202 of 678 figures still rising. Agents' caches filled only at minute 38, and their private memory then stopped. The leader's was still rising by about 2 MB a minute. It followed the count of agents' ranges, which reached 943,000, but I didn't profile it. The largest M process was still growing too.

## A later build

cbed336f had six minutes with 1,000 terminals, through the proxies, with 25 faults of every kind. It carried 129 a second, and every answer was right.

## The failed runs, repeated

Another model repeated both on 35a7007c, which has the agents' queue, with the same seed, load, proxies and first nine minutes of faults. The load then ended. Each run was pinned to cores of its own, so four and five cores stand for the earlier 4.5. The outage lasted 24 s each time, and more faults followed it. Each row is one run.

| Run | Before the outage | Actions a second after it, of 130 | Longest wait | Recovered |
|---|---|---:|---:|---|
| All share five cores (7.5 minutes) | Kept up | 146 | 81 s | Goodput in 15 s, and waits in 2 minutes |
| All share four cores | Behind since a crash of all servers at 10 s, and down to 70 a second | 46 | 595 s | **No** |
| The M processes have a share of their own, on five cores | Kept up | 99 | 378 s | **No**, in the four minutes of load that were left |

As a control, 41bd865a on four cores fell to about 4 a second within 70 s, before that outage, and I ended it. So the collapse is milder now, but **a backlog can still outlast its cause.** With no new load or faults, the two bad runs finished only about 10 actions a second. The third row drained in 2.5 minutes, and the second had not after 3. I didn't find why. In the second, most lock waits were for two nodes of `^ZHPAT`.

No terminal's screen showed an error when I last searched them, shortly before the end. The first row passed every final check: its answers, the feed's copy, every server and a restore. I ended the other two before theirs, so their answers went unchecked.

The record of clients under faults was repeated on that build with a new seed, and 22 of its 23 jobs passed. In the other, a process still got right answers 25 s after `larch sessions end`. The test probably ended another session: it sought the process's id in every field of the listing, and a later run caught it matching an `age_ms`. The failed record can't prove that. A copy that matches only `process` passed 12 runs, six with that seed, and nobody else has reviewed it.
