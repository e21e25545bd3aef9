# What the runs on many machines taught

[The manual](../docs/figures.md#on-many-machines) has today's figures. This has what the first sitting missed, why, and what we changed.

Unless stated, the trials ran on three 8-core servers with `packet_budget = 20000`, and 297 agents on 33 one-core machines. A scratch switch chose the option while the servers ran, and each figure is one run of 8 to 10 s.

## Escrow at ten times the peak

**Problem.** On 300 machines at 800,000 requests/s, a deferred save's p99 was 403 ms against a goal of 100, and a view's was 147. Release 0.5.0 had given a view 47. We blamed the packets of followers, and stopped there.

The counters showed 20,000 receipts a second. Escrow was meant to close at that load, by a limit of 20,000 suitable requests a second. But deferred writes put a save into about eight requests, and those that are pipelined count as an eighth, so the limit was never reached.

| p50 and p99, ms | View | Save | The busier follower's packets in | The leader's applier |
|---|---|---|---|---|
| Escrow open, three runs | 18 to 22; 92 to 109 | 64 to 84; 201 to 285 | 24,000 to 29,000 | 80% of a core |
| Closed, four runs | 11 to 13; 39 to 58 | 48 to 61; 107 to 126 | 17,000 to 18,000, in two of them | 40% |

| Option | Verdict |
|---|---|
| Count a pipelined request whole | It closes at 800,000, and stays open at 600,000 with the followers just as full. |
| A limit that follows the budget | The ordinary peak has 8,000 serial requests a second and wants escrow. No share of the budget tells the two apart. |
| **Close while half the agents or more go through followers** | Chosen. It is the leader's own sign that the links are full, and needs no constant. |

## Agents that never came back

**Problem.** After the leader of 300 machines lost power, the p99 stayed at 220 to 360 ms, against about 115 before, until an operator moved the lead back.

We guessed that the failover's burst had sent agents to followers. They were called back only below two fifths of the budget, and the ordinary peak uses 0.7 of it. **The guess was half right.** A kill of the leader moved no agent, and the p99 still stayed up. The larger cause is which machine leads:

| The same load, led by | Its steal, % of a core | A set, p50 ms | Save p50, p99 | Agents away |
|---|---|---|---|---|
| Server 1 | 3 | 3.4 | 86, 159 | 0 |
| Server 2 | 15 | 4.6 | 113, 227 | 120 |
| Server 3 | 75 | 6.4 | 159, 352 | 0 |

But the second row shows the trap. A backlog had sent 120 agents away, and they stayed, though the leader sent as many packets as it does with all of them.

| Option | Verdict |
|---|---|
| Call a tenth back below three quarters | At 800,000 requests/s a tenth of the agents is half as many again for the leader. On paper they would come and go every 1.6 s, and each move costs an agent its cache. |
| Call back whenever under the threshold for sending away | On paper 4% of the agents move every second, from noise alone. |
| **Send away above 0.9; below 0.75 call back only as many as fit** | Chosen. |

The threshold rose from 0.75 because the leader was keeping too few. With escrow closed, a fifth of the agents on the leader gave a save's p99 of 109 ms, and two fifths 82, at 21,800 packets a second. That is one run each, so we didn't go above the budget for it.

## A leader that couldn't reach its budget

**That higher threshold made the next run collapse.** The leader's host stole half a core. At 800,000 requests/s it sent 14,000 to 16,000 packets a second however far behind it fell, since its packets only grew fuller.
So it moved no agent, and a view's median was 3.1 s and then 1.4. The old threshold of 15,000 would have been marginal too. We had [met this before](leader-overload.md#all-agents-on-the-leader-against-every-server), and lost the lesson when we cut the other signals.

| Option | Verdict |
|---|---|
| Go back to 0.75 | It only moves the trap to a slightly slower host. |
| Count agents' messages too | One pipelined load would send the whole clinic away. |
| **Long turns mean behind, and the rate at that time is the capacity** | Chosen. A turn of the loop sent 1 to 2 packets at the peak, 4 to 10 at ten times the peak, and 18 to 37 when behind. |

With that, and a steal of 42, a view's p99 was 37 ms and a save's 124. With the budget overstated as 40,000 they were 130 and 461, and agents came and went every few seconds, but nothing collapsed.
That trial lowered the capacity after one long period. The final code waits for four, so that a failover's burst can't do it.

## On 300 machines, before and after

The first sitting ran 108ea48, and the second 64e298f, on other hosts. One run each.

| p99, ms | First | Second |
|---|---|---|
| View, open and awaited save at the peak | 11, 13, 206 | 8, 16, 235 |
| Deferred save, with passing reads | 19 | 24 |
| The same at 800,000 requests/s | 403 | 248 and 155 |
| A view there | 147 | 57 and 39 |
| A view beside 25 hot edits a second, with bursts | 31 | 36 |
| The longest action when the leader is cut off | 2,010 | 1,230 |

So [filling holes with the answer](records-and-holes.md) gained nothing at the p99 here, though the median fell from 2.1 trips to 1.8. That run's trip had a p99 of 11 ms.
At ten times the peak the leader kept half its agents and sent its whole budget. We think that its followers, with up to 87% of a core stolen, often failed the test of keeping up, which a follower must pass to be given agents. We didn't check.

Only the first sitting measured these. A lone set, increment, kill, group or lock took 1.00 to 1.02 trips. A header lock with three reads and two sets turned 128 times a second from 40 machines and 127 from 300, and 199 with deferred writes.

The 1,000 machines ran 6c3b12a, which differs only in the disks' reserve. We had one sitting there, and so could not repeat the leader's loss with a calmer follower.

One run of mix 22 failed its checks, through our own script: it cleared the database while the load was under way. We ran it again.

## Reads on followers

A follower that carries agents answers their reads, and the leader only confirms. [On a modelled link](outbox.md#reads-on-followers) that gained nothing, so it was to go unless it paid here. Escrow was closed.

| Runs in turn | View p99, ms | Save p99 | The leader sends |
|---|---|---|---|
| 800,000 requests/s, followers read | 44, 39, 50, 58 | 109, 107, 115, 126 | 22 to 32 MB/s |
| The leader reads | 42, 47, 64, 99 | 105, 120, 180, 336 | 54 to 76 MB/s |
| 1,200,000, followers read | 103, 113 | 235, 252 | |
| The leader reads | 103, 134 | 319, 268 | |

After the first pair we were ready to delete it. The gap opened as the saves made the charts larger. At 1,200,000 the header lock's median wait was 44 to 73 ms with it, and over a second without. It stays.

## A shorter pipe

Under a budget the leader keeps up to 128 entries uncommitted. With eight, a save's p99 was 88 ms, in one run. It made as many entries as before, 2,000 a second, so the limit had not been reached and the difference was the hosts'.
