# A passing read took effect before its session's earlier write

**Found by** the tester of the known bugs. The tester of the native clients found that the counters for it missed a program's last second.

**How it showed.** One session set `^Q` and read `^RUN`, while another killed `^RUN` and read `^Q`. Each missed the other's write.

**Cause.** By design: in the globals that a scope listed, a read was answered from a loan while the session's batch was unacknowledged.

**Fix.** Every read waits its turn. Loans, their three messages, their metrics and the planted bug `keep_loan` are gone. The options are accepted and ignored.

**Test.** `test_no_read_takes_effect_before_its_sessions_write...` in `tests/process/clients/test_deferred.py`, and the simulator's `Deferred.TwoSessionsNeverEachMissTheOthersWrite`.
The simulator now holds every read to the one strict check.

**Cost.** These are 0.6.0's figures with and without passing reads. A star marks one with awaited writes, where deferring alone was not measured.

| | With | Without |
|---|---|---|
| The clinic's deferred save, p99 ms | 13.9 | 15.7 |
| The same on 300 machines | 24 | 26 |
| The same from distant clinics | 101 | 122 |
| The M clinic's deferred save, p99 ms | 16 to 18 | 71 |
| The same from 6,000 processes | 43 | 147* |
| Saves of mixes 23, 21 and 22 on 300 machines, p99 ms | 35, 90, 117 | 197*, 503*, 369* |
| A FileMan add, ms | 13 to 26 | 68 to 89* |
| A FileMan re-index, ms | 22 to 36 | 1,700 to 2,500* |
| Adds a second by 40 M processes | 122 to 124 | 92 to 93* |
| Messages a second for a queue's consumer | 36,300 to 38,700 | 358 to 365 |
| Records a second for one program that reads between its writes | 87 to 90 | 28 |

The deferred runs with a server down, on 1,000 machines and at ten times the peak all had passing reads, and have not been repeated.

**Not built.** A read that passed could become a condition of the next batch or barrier. But the program has acted on the answer by then, and a failed batch ends its session,
so a harmless race would cost a clerk's work.
