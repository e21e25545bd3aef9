# A list of busy names waited a second

The new table keeps a list in one queue at a time. On two busy names it was sent from one queue to the back of the other until the referee let it insist, after a second. So a list with a timeout of a second often failed.

Now a list of up to 16 names that has had its turn at one name, and finds another locked, reserves them all. That stops only calls that 0.7.0 also put behind it: those for its names or their ancestors.
The table does it, and not the referee, whose rounds of 50 ms are longer than the whole wait.

Median waits of a list for two names, with Python clients on a busy machine, in single runs of 4 or 8 s:

| Sessions that want one of the names, and both | 0.7.0 | Before | After |
|---|---:|---:|---:|
| 4 and 1, holding for 2 ms, with a timeout of 1 s | 10 ms | 3 of 8 timed out | 10 ms |
| 8 and 16, holding for 2 ms | 94 ms | 1,077 ms | 76 ms |
| 1,500 and 200 | 0.5 s | Not run | 4.6 s |

The last row is still worse, since only 32 lists reserve at once: every call is compared with each.
