# The leader says which counters are busy

**Problem.** [At a large site](where-the-time-goes.md#the-large-site) a save lost 0.7 tries. In the run logs of the mix, at 700 actions a second, 655 saves sent a commit, had it refused through the log, claimed, and committed: three trips. Only 199 claimed at once.
A process had to lose twice at a header before it stopped sending that commit, and most of a large site's processes save too seldom to learn.

**The refused commit is gone where headers are busy. The second try is not, and neither a save's p99 nor the claims' cost has met its goal.**

## The options

| Option | Trips | Why not |
|---|---|---|
| Answer the commit with a turn, unlogged | 2 | Its request number must still be used in the log, or a late copy could apply. So the leader would save nothing. |
| Send a claim behind every such commit | 2 | The refusal is still decoded, logged and applied, and a commit that wins pays for a claim. |
| Ask the agent again at the try's end | 2 or 3 | It sees only the news that has come, and a strained leader pushes little. |
| **The leader names the busy counters in each reply** | 2 | |
| **A lone loser tries again with no claim** | 2, or 4 | Only where nobody else wants the counter |

Only the last two were built. A commit without a turn is refused whenever another run has a turn at its header, and a new claim is a fair sample of that. So a claim that meets another scores one, any other loses one, and a score of three is busy. That needs no rate and no trip's length.
The list is at most 16 hashes, of nodes that the agent may write. An agent copies the last list into the replies that it makes from escrow.

## Each change's gain

The simulator's large site, one seed each. *Waits* are a save's commits, claims and slow reads. About one of them is a cold patient.

| Actions a second | Before | With the list | And every first loser tries again unclaimed | Only a lone one does (kept) |
|---|---:|---:|---:|---:|
| 8,000: waits; tries; p50, ms | 3.65; 2.01; 19 | 3.03; 2.01; 16 | 3.07; 2.07; 16 | 3.04; 2.01; 16 |
| 1,900 | 3.52; 1.76; 17 | 3.19; 1.80; 17 | 3.47; 2.03; 18 | 3.21; 1.80; 16 |
| 600 | 2.93; 1.38; 12 | 2.96; 1.38; 13 | 2.80; 1.49; 12 | 2.88; 1.38; 12 |
| The thirty actions' waits, mean of four seeds | | 39.8 | 37.5 | 37.5 |

The unguarded retry is ea9fe2a2's rule. Its column, and the list's at 600, were run without a process's own doubts about its copies, which by themselves changed nothing here.
With the guard it still costs one crowd: 96 runs beside 32 users who await their calls made 487 to 2,146 adds a second over eight seeds, and 890 to 2,197 without it. We found no cause.

With real M we had only a machine at a load of 60 to 80, where a view took 100 ms. Both builds ran at once, three times: fe6ce3fc, and b90a0742 with all of this entry.

| | Before | After |
|---|---:|---:|
| Refused commits an action | 0.33, 0.36, 0.33 | 0.16, 0.15, 0.20 |
| Claims an action | 0.45, 0.44, 0.39 | 0.48, 0.44, 0.50 |
| Claims' µs of the core thread, an action | 114, 169, 81 | 79, 71, 83 |
| A save's p50, ms | 177, 215, 195 | 160, 135, 185 |
| **Its p99** | 973, 1,061, 1,585 | **1,655, 2,155, 1,798** |

Two more pairs gave p99s of 2,235 and 2,022 before, and 3,217 and 1,690 after. So on a starved machine the tail was worse in four of five. In both builds the slowest saves are turns that are doomed again and again. We did not find what differs, nor time the mix on a quiet machine.

## One index for the claims

A claim was filed in three of four indexes, and searched for in up to four. Now each span is filed once, with its uses as bits, and one rule says which uses clash. The carrier unpacks a claim's questions. A claim whose lock probe is unanswered is no longer looked at after every applied entry, nor after every other claim's probe.
These were not timed apart. A run's claim has only 2 to 11 spans, so what remains is mostly cache misses and allocation, spread over a dozen tables.
Next: a header's lock that was free a moment ago, and that nobody has taken since, needs no probe.

## Two wrong claims

- **A forecast from an earlier try's value.** A crowd's tries rose from 2.00 to exactly 2.05 with the unclaimed retry: one wrong forecast, dooming a window of 32. The retry had taken its step from the first try's reading of the header. A try that was repeated for lateness could do the same.
- **A lock on a number that another will get.** A task's record is locked without a test of `$DATA`, so it wasn't seen as new, and each claim named the lock of its first try. Whoever got that number, and was cut while holding it, would hold all those claims up. On twenty machines, lines stood for 30 s behind five such holders. We infer that cause from the logs, and have only a unit test of the cure.

## The simulated tail is a slow turn

Over 16 seeds at 8,000 a second the p99 is 48 to 139 ms, with a median of 63, and three are over 100. Of all their 40,500 saves, 0.5% took over 100 ms.
We suspected the slack, but it was at its least. A rare registration computes for 40 to 70 ms in its turn, as it had announced, and numbers commit in order. Two in a row delay over 1% of a second's saves. **A line's tail can't be shorter than its longest turns.**

## Adds to one file: the floor is the clients' processors

f22bb7cf ran alternately with this design, but for the lock above, on a 32-core machine that ran nothing else. The host withheld 1, 3 and 31 s from the older runs, and 0, 69 and 24 s from the newer, so only the first pair is clean. Each figure is of about 2 s.

| Adds a second | f22bb7cf | Now |
|---|---:|---:|
| 32 users, with agents and driver on the benchmark's 8 cores | 1,424, 1,370, 1,146 | 1,308, 1,285, 1,124 |
| 32 users on 23 cores | 2,042, 2,128, 1,372 | 2,106, 709, 1,387 |
| 96 users on 23 cores | 2,541, 2,437, 1,889 | 3,036, 1,086, 2,253 |

An add takes 5.0 ms of its M process for two tries, 0.65 of agents and 0.15 of the driver. So 8 cores carry at most 1,380, and 7.6 were busy. A third of it all is in the engine's own library.
With more cores 32 users are bound by their own 15 ms an add. The line itself carried 3,036 once, and 9,500 in the simulator.

**3,000 on 8 cores needs one try for each add:** a turn at the first reading of the header, on the forecasts of the last such save. We didn't try it. Two saves may share a header and differ in their steps, each wrong step dooms a window, and the first try is also what warms the cache outside the turn.

## Three losses looked into

These are [the losses against f22bb7cf](following-timed.md), in the same runs. None is cured.

| | f22bb7cf | Now |
|---|---:|---:|
| Phone edits a second | 1,121, 1,105, 902 | 1,040, 1,042, 856 |
| µs an edit in M | 5,675, 5,791, 6,566 | 5,729, 5,765, 6,660 |
| In the eight agents | 1,075, 1,054, 1,312 | 1,517, 1,537, 1,740 |
| Turns lost, an edit | Under 0.02 | 0.07, 0.09, 0.08 |
| Posting 500 records: ms waiting | 50, 80, 70 | 64, 112, 105 |
| Ms computing | 49, 63, 58 | 52, 66, 68 |
| Questions to the agent | 568, 583, 574 | 573, 592, 593 |

- **Phone edits** are 6% slower now, and bound by the same 8 cores. The agents' extra 450 µs is all of that. Each of them now applies every edit's news. The lost turns fit the slack's rule, which lets one turn in 400 be skipped by mistake, with up to 32 behind it. We didn't count the skips.
- **Posting** is one cold run of a tenth of a second. It asks as often as before, and with a 10 ms link it made 7 trips for reads before, and 9 now. But it waits longer for its answers, and the withheld time could explain two of the three pairs. The cause is still open.
- **The hot lock** was not run again. It makes no claim, and its two ranges were 1,254 to 1,659 and 1,246 to 1,604.
