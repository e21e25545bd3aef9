# The soak

Runs of minutes once hid [a collapse at two hours](lease-table-over-time.md). [The soak](../docs/internals/fault-rig.md#the-soak) looks for the next.

## Choices

| Problem | Choice | What lost, and why |
|---|---|---|
| A restart empties a process, and an election the leader's tables, so faults hide leaks. | Storms at both ends, and between them faults on only one follower, replica and agent. The last storm meets aged state. | Faults all through: no server would live for two minutes. |
| The clinic gave its waits and wrong answers only at its end. | `larch bench clinic --progress` | Many short clinics: no M process would grow old. |
| Each server keeps log in half of the free disk, and changes in a quarter. Five on one disk would fill it, and level off only then. | The shim reports twice the reserve and a fixed room R as free. The rule `kept <= (R + kept) / 2` then stops the log at R, and the changes at R / 3. | A small tmpfs for each: the reserve grows with the store, so the room would shrink as the run goes on. |
| The feed's copy gains tens of millions of nodes. | SQLite, with a checksum for each value, and the position in the same commit. Its reader is killed too. | A second cluster: three more copies on the disk. |
| The clinic has no scratch or `TSTART`, and its processes never end. | Small rounds of the hospital beside it, each checked and then killed. | One long hospital: its check keeps every action in memory. |

## Wrong guesses

- The first run kept every server down for 11 s, and M's timed `LOCK` raised `CANCELLED`, as the manual says it does after 10 s. The clinic traps no error, so whole outages now last at most 3 s.
- At a load average of 180 on 32 cores, the clinic fell to a quarter of its rate and stayed there. I blamed the rig's proxies, but it lagged without them too.
  Of 600 sessions, 506 were in line for `^ZBOR(0)`. Its holder makes two reads and a commit before the next grant's commit, a commit took 35 ms, and the clinic asks for that lock 20 times a second.
  So the soak now says when the load lags. Side by side at 8,000 requests/s on that machine, in one run of 18 s each, a save's median was:

| Route | No stewards, ms | Stewards for half the agents, ms |
|---|---:|---:|
| Through proxies, with servers 1 ms apart | 168 | 394 |
| `--direct` | 103 | 124 |
| `--direct`, without runs | 621 | |

Proxies stay the default, since only they give partitions, and escrow never opened without them.

## The first run

It had 16 minutes at 8,000 requests/s, with `--memory 64MiB --cache 8MiB --room-mib 64`, at a load average of 110 to 230. Every check passed, but it was too short for everything to level off.

| Median in each steady quarter | 1 | 2 | 3 | 4 |
|---|---:|---:|---:|---:|
| The largest server's private memory, MB | 264 | 379 | 402 | 424 |
| An M process's, MB | 1.60 | 1.66 | 1.71 | 1.75 |
| Sessions in line for a lock | 1 | 11 | 92 | 140 |
| A store, MB | 18 | 21 | 27 | 32 |

At ten times the rate, two hours would make five stores of 2.1 GB, about 3.5 GB of log and changes, a copy of 1.3 GB, and 5 to 8 GB of backups: 20 to 24 GB.
A shorter run found [a hang at a server's start](bugs/server-hangs-without-threads.md).

On a machine of its own, one run of 48 s with the defaults carried 91,000 requests/s on 8.5 cores. But the rig's one Python process, with the proxies, used most of a core, and a save's median was 56 to 495 ms.
So at the peak, prefer `--direct`, and run the proxies' faults at a lower rate.
