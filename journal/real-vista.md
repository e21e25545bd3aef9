# Real VistA, by hand

None of it is in this repository. It is WorldVistA's test site VEHU of May 2019, with 5.4 million nodes. Its `^DD` wasn't to be had whole, so 38,310 fields were rebuilt from public patches.
The other 28,000 are stand-ins, which have their true place and type but no triggers. All of [the thirty actions](hospital.md) run. On Larch only `ACTJ^%ZOSV` was changed.

## Against a local file

Users took turns, on an agent each. Times of day and job numbers were masked, and the cancellation was left out, as 0.7.0 refuses it.

| | Answers that differ | Changed nodes that differ |
|---|---:|---:|
| 0.7.0, four users | 0 of 232 | 0 of 7,696 |
| 0.8.0 before its release, two users | 0 of 116 | 0 of 3,898 |

A second run of 0.8.0 had the cancellation too, and differed only in a node of `^TMP` without `$JOB`, which Larch now shares.

**Two clerks.** After `BEGINREG^DGREG`, another machine's `$$IFREG^DGREG` gives 1 on a file and on 0.8.0, and gave 0 on 0.7.0. Two calls of `ADD^VAFCPTAD` at once made one patient on all three, ten times of ten.

## Cancelling under load

Sixteen users book and cancel in one clinic, four times each. `APPDEL^SDEC08` has a `TSTART` with no list of variables, which can't restart in GT.M. I had assumed that a file would pass, and it doesn't.

| | Cancelled, of 64 | The others | Median and slowest, s |
|---|---:|---|---:|
| A local file | 4 | `TRESTNOT` | |
| 0.8.0 before its release, 2 ms away | 1 | `TRESTNOT` | |
| With `gtm-env --restart-all` | 64 | | 4.5, 81 |
| The same, while 12 leaders were killed | 64 | | 6.8, 48 |

These are single runs on a busy machine. The slowest nearly starved, which [has since been traced and fixed](turns-and-locks.md).

No cancellation was found half done: the appointment file, the patient's and the clinic's always agreed.

## Does a stale try take the last try's path?

A design that learns what an action needs from a first try on stale copies assumes so. I compared how often GT.M's profiler saw each line run, for one user's action on a local file, against a try after three others had done the same action.

| The try sees | Actions with the same count on every line | What differs |
|---|---:|---|
| The same state, at another time | 29 of 30 | A loop over audited fields |
| None of the three others' work | 22 | Six repeat a loop more or less often. Two delete a record, and `^DIK` looks for the one before it only if it is the file's last. |
| Their records, but every header as it was before | 11 | Only loops that probe for a free number run longer, and one that a random number drives. |

So the assumption holds: only the two deletions ran any line that the other try didn't. But with a stale header a try reads each number that others have taken since, and for a visit locks it too, which the last try won't.
This compares paths and not keys, for users on different patients. Users who edit one record can of course differ more.
