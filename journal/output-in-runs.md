# Output waits in its run

**Problem.** Every write to a pipe or a socket ended a run. A screen that sets `^TMP($JOB)` before each line took a commit for each line. The hospital's `screens` showed it.

**Rule.** Output for one terminal, pipe or socket waits in the run, and leaves after its commit. A rewind drops it. The process can die between the two, so only writes under its own `$JOB` may follow output in one run. Any other write, a lock call or a `TSTART` ends the run first.

| Option | Why, or why not |
|---|---|
| Private scratch nodes | Real programs share some of `^TMP`. |
| Let any write pass output | `write order set ^SENT=1` could record an order that never left. |
| The same, with [a courier](bugs/kill-drops-output-of-commit.md) | It can't know whether the run applied, and a refused run's output may rest on a false guess. |
| **Only scratch writes pass** | Chosen. A killed process may leave scratch nodes without their lines. |

## Its own gain

One run each of `m_hospital.py compare --workloads screens stamps --records 100 --users 2`, on a busy machine where a trip took 6.7 ms.

| | Before | After |
|---|---:|---:|
| A screen on a pipe, p50 and p99 in trips | 13.6, 22.5 | 0.97, 2.85 |
| A screen on a terminal, p50 | 1.08 | 1.13 |
| Stamping, records a second | 118 | 109 |

A terminal gains nothing here, since the engine already buffers a screenful for it. Nor does stamping: each record's lock follows the last one's line, so its floor is a trip a record. The simulator's thirty actions waited as often as before.

## What failed

**Output lengthened turns.** A contended save that printed and then computed for 30 ms kept its turn throughout. In `BusyFile.NorDoRecordsThatStayLockedOnceAdded`, 805 saves a second fell to 82. Soon after a refusal, a run that has locks or a turn now ends 0.5 ms after its first output. That gives 789, and leaves time for a prompt and its `READ`.

**A run held 64 KiB, whatever the device had room for.** On a file, a write to a reader that is behind blocks, and fails if the reader goes. Here it succeeded, the failure came in the flush, and the program set `^SENT`. A comparison with a file found it within minutes. Raising that error at the next call would give cleanup code an error that it can't expect. So a run holds only what the device would take at once: an empty pipe's capacity, a quarter of a socket's buffer, or else `PIPE_BUF`. A reader that goes during the commit then looks like one that left without reading.

**Left.** `WRITE #` on a terminal calls `tcgetattr`, which ends the run.

[A later rule](writes-follow-output.md) narrowed what counts as scratch, and gave a failed flush an error.

**Checked by** `test_gtm_output.py`. In each seed the simulator dates output by when it leaves, and checks what follows it in a commit. The planted bugs are `output_passes_commit`, `write_passes_output`, `sum_passes_output` and `lock_passes_output`.
