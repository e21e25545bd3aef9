# Leases or news, for M

**Problem.** Every write waited for the caches of other machines, so one frozen agent held up everybody. Without a lease no writer waits, but a process needs news after each input, and servers must send it. We wanted both timed on the hospital.

## The agent's side

| Question | Choice | Why not the other |
|---|---|---|
| One cache, or two? | Two instances of one class, which share the table's slots and the memory limit | A leased range and an unleased one are as of different points, so a process that read both could see half a commit. |
| How does a process know that news is fresh? | Two counters in shared memory: requests begun, and answered | A time would need care for pauses and time namespaces. Any number of processes share the next request, and at most eight are in flight. |
| Does a reply patch the copy? | No, only news does | Replies come from the leader, and news from any server, in no common order. |
| A floor that the agent has never seen | It asks for a fresh position instead | Requests are shared, so one that could never be met would stop every process. |
| A miss while the copy is behind | It goes to the server at once | Waiting for news first would make two trips. |

A random seed found that an agent went on waiting for a server that had been removed. It now leaves such a server, and takes leases after 3 s without an answer.
A planted bug that sent a miss without asking for a fresh position was never caught, in 1,200 seeds or in a story made for it. It seems that M checks such a read again anyway. The plant was removed, and a unit test holds the rule.

## The comparison

f3af99f5 has leases, [mends](mending-pieces.md) and tips. f490f910 follows the log. They ran alternately on a quiet machine, and every run passed its checks.
Servers, agents and programs all shared eight cores, so the times include much queueing. One agent is stopped for 0.7 s in every 2.8, and only the other machines' actions are timed: about 300 views, 60 opens and 330 saves a run.

```sh
bench/m_hospital.py compare --ways build/larch --workloads mix --costs \
  --machines 40 --terminals 160 --sharing 4 --rate 100 --seconds 9 --freeze 0.7
```

| | Leases | News |
|---|---:|---:|
| A trip, ms | 3.1, 3.2, 3.5 | 2.8, 3.0, 3.2 |
| A view's p50, ms | 28, 44, 44 | 13, 17, 25 |
| Its p99 | 68, 133, 159 | 41, 46, 49 |
| An open's p50 | 6.2, 9.6, 9.5 | 4.9, 7.0, 8.0 |
| Its p99 | 51, 69, 77 | 21, 23, 28 |
| A save's p50 | 29, 37, 38 | 19, 22, 25 |
| Its p99 | 123, 221, 282 | 88, 94, 132 |
| For each action, with the sign-ons: reads at servers | 6.9, 6.9, 7.0 | 4.8, 5.0, 5.3 |
| Recalls | 2.7, 2.8, 2.8 | 0.8, 1.0, 1.0 |
| Messages of news | | 12, 12, 13 |
| Writes in them | | 84, 74, 83 |
| Agents' processor time, ms | 7.0, 7.0, 6.9 | 5.4, 6.4, 6.6 |

**News is kept.** It was better on every wait in every pair.

## What this doesn't show

- **8 and 300 agents, and 40 without the fault, have no figures.** Each run with 300 was cut off by our limit of 66 s, and the others were to follow. Allow several minutes for it.
- So we can't say that saves beside a frozen agent are as quick as with no fault, or how much of the gain is the fault's. A p99 of 330 saves may also miss the few that met a freeze.
- **A third of the recalls remain.** Our guess is the task queue's pollers, which take leases.
- **Each action sends about 80 writes to 40 agents,** so most agents hold ranges that most saves write. That probably grows with the number of agents. An agent releases a range only after 64 unread patches, and no lower limit was tried.
