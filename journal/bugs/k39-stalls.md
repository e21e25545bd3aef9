# Four kinds of stall

**Found by** the developers, in their benchmarks. In each, calls are late, and none is lost, half-applied or answered wrongly. The specification sets no time for a call, and allows delays in overload and failover.

| Stall | Why it breaks no promise | Could it be shorter? |
|---|---|---|
| [5 s, with a slow disk and a dead follower](../slow-disk.md) | A write must be on two disks, and only two are left. The longest call waited for a lock whose holder was making such writes. | Not for writes, short of acknowledging them from one disk. |
| [Seconds, under a leader whose host starves it](../busy-hosts.md) | It is overload: the machine has less time than the load needs. | Moving the lead can help, and `larch member transfer` does that. An automatic hand-over was built and [cut again](../cutting-mechanisms.md). |
| [20 to 30 s, while a new leader replays its log](../bulk-load-pace.md) | It is part of a failover, and the leader can't answer before it has applied what was acknowledged. It once expired a new session, which was a bug and is fixed. | Large writes now wait for the readiest follower, and a leader that is behind hands over: `LaggingStore.*`. The large load was not run again. |
| [A bystander's longest wait of 107 or 167 ms](../past-figures.md#heavy-uses-beside-a-bystander) | One was beside 16 writers of 1 MiB values, and one in 15 minutes of scratch tables. They miss our own target of 100 ms. Neither is a freeze, or a wait for another's lock. | Probably. It is a matter of speed. |

Nothing was changed or measured anew. This covers these four only. One legal request that stops everybody for seconds is a bug, as is any stall that expires a live session.

The checker of this argument agreed with it, but noted that the replay of 20 to 30 s has not been measured again.
