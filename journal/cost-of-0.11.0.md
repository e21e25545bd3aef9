# What 0.11.0 costs

58ad93f0 (0.10.0) and 28bad93a, a commit of 0.11.0, ran alternately, three times each, on a quiet machine of 32 cores, with no run to warm up. Later commits were not timed.
Each build was driven by its own scripts, which differ by one space in the data's header. Every run is here, in order, and all passed their checks.
Figures that the scripts derive from these, such as percentiles in trips, are mostly left out, as are counts and the longest sign-ons.

Each call of `hospital` ran on a fresh cluster. The host withheld 3.4 s of processor time from the second run of 0.11.0, and at most 1.1 s from the others.

```sh
sudo apt-get install fis-gtm iproute2
./run build && cmake --build build --target product peer-bench delay-relay
hospital() { bench/m_hospital.py compare --ways build/larch --machines 8 --rounds 1 "$@"; }
hospital --seconds 10 --workloads thirty mix batch
hospital --seconds 3 --crowd 64 --workloads saves adds crowd tasks
hospital --users 2 --workloads loop report stamps imports screens
hospital --workloads shift arrivals
```

A row is in bold if its median is over 10% worse, and outside the range of 0.10.0.

| | 0.10.0 | 0.11.0 |
|---|---:|---:|
| A trip in the first line, ms | 2.92, 2.99, 2.98 | 2.96, 3.03, 2.97 |
| The thirty actions, ms | 333, 375, 346 | 368, 344, 367 |
| Their trips | 85, 86, 90 | 93, 83, 95 |
| The mix: actions a second, as offered | 42.5, 42.5, 42.5 | 42.5, 42.5, 42.5 |
| A view's p50, ms | 14.4, 15.7, 15.7 | 14.4, 12.2, 12.1 |
| **Its p99** | 26.2, 27.3, 27.8 | 31.9, 31.3, 28.8 |
| An open's p50 | 4.9, 5.1, 5.1 | 4.8, 5.2, 5.0 |
| Its p99 | 12.5, 13.0, 12.4 | 12.9, 13.3, 11.9 |
| A save's p50 | 12.1, 12.1, 12.8 | 13.0, 12.4, 12.0 |
| Its p99 | 41, 57, 44 | 47, 45, 47 |
| A process's memory, MB | 2.22, 2.21, 2.21 | 2.22, 2.22, 2.23 |
| Records re-indexed a second | 6,303, 6,093, 6,342 | 4,935, 5,733, 5,832 |
| A trip in the second line, ms | 3.03, 3.07, 3.13 | 3.04, 3.23, 3.10 |
| Contended vitals a second | 1,053, 1,089, 1,205 | 1,133, 1,054, 1,083 |
| At half of that: p50, ms | 15.7, 16.0, 15.7 | 15.8, 16.8, 16.5 |
| Its p99 | 26.6, 24.8, 27.0 | 22.8, 24.5, 24.5 |
| Contended visits a second | 234, 245, 324 | 365, 343, 318 |
| At half of that: p50, ms | 30.2, 31.6, 31.8 | 30.7, 34.8, 32.8 |
| Its p99 | 57, 49, 53 | 59, 53, 49 |
| Contended phone edits a second | 898, 929, 944 | 986, 858, 979 |
| At half of that: p50, ms | 17.0, 16.9, 18.8 | 16.4, 18.0, 16.6 |
| Its p99 | 26.1, 24.7, 42.3 | 23.0, 28.2, 23.3 |
| Adds a second to one file | 1,321, 1,267, 1,173 | 1,420, 1,232, 1,516 |
| A crowd's vitals a second | 1,154, 1,158, 1,048 | 1,204, 1,012, 1,237 |
| Their p50, ms | 50, 50, 55 | 48, 57, 48 |
| Their p99 | 104, 108, 110 | 101, 117, 92 |
| Tasks a second | 1,081, 1,234, 1,112 | 1,652, 1,278, 1,113 |
| A trip in the third line, ms | 2.84, 2.91, 2.89 | 2.77, 2.95, 2.81 |
| Records posted a second | 3,419, 3,336, 3,723 | 4,710, 3,417, 3,406 |
| Cold records reported a second | 5,434, 4,606, 4,978 | 5,049, 4,802, 4,743 |
| Records stamped a second | 186, 177, 172 | 182, 179, 184 |
| Records imported a second, of ten nodes each | 2,907, 2,504, 2,645 | 2,793, 2,729, 2,691 |
| A screen on a pipe: p50, ms | 5.3, 5.4, 5.3 | 4.7, 5.1, 5.0 |
| Its p99 | 6.5, 6.4, 6.4 | 6.1, 6.1, 5.7 |
| On a terminal: p50 | 5.5, 5.5, 5.5 | 5.1, 5.5, 4.7 |
| Its p99 | 6.5, 6.5, 6.5 | 6.5, 6.5, 5.7 |
| A trip in the fourth line, ms | 2.99, 3.18, 2.96 | 3.03, 3.04, 3.15 |
| 120 sign-ons at once: p50, ms | 227, 271, 268 | 240, 248, 219 |
| Their p99 | 268, 297, 302 | 291, 268, 266 |
| 120 sign-ons logged by time: p50, ms | 51, 63, 56 | 68, 61, 62 |
| **Their p99** | 127, 157, 191 | 260, 284, 114 |

**Two waits lost over 10%, and no rate did.** The changes were not timed apart.

- **The p99 of sign-ons logged by time rose by 65%,** from 157 to 260 ms. It is not explained. It is the second longest of 120, and the third run was the best of all six.
  A sign-on now waits three times, not two, but that is 3 ms. These users contend for locks, so the changes to hand-overs (111c5a83) and to waits (b3dcf51f, f1f3c959) are the first to time apart.
- **A view's p99 in the mix rose by 15%,** from 27.3 to 31.3 ms, and every new run is above every old one. It is not explained. It is the second longest of 193, and the p50 fell.

Three more are near the line:

- Re-indexing fell by 9%, and by 22% in the worst run. Every new run is below every old one. It is not explained. The job lasts under a tenth of a second, so the median's loss is 8 ms.
- The thirty's trips rose by 8%, to above the old range. The sign-on's third wait accounts for one of the seven.
- The p50 of sign-ons logged by time rose by 11%, but lies within the old range.

Five medians gained over 10%, and lie outside the old range: contended visits a second by 40%, tasks by 15%, adds by 12%, a view's p50 by 22%, and a phone edit's p99 by 11%.
In each, the two builds' ranges overlap or touch, so three runs don't establish them.

The figures for 0.10.0 differ widely from [its own entry's](cost-of-0.10.0.md), which were taken at another commit, dc0feebb.
