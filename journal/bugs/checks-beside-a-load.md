# Two checks of the database failed on many machines

**Found by** [the runs on many machines](../machines-0.8.0.md): a lost order after the clinic's b2, and 14,065 failures after the hospital's d4. Both checks overlapped a load, and nobody repeated them.

**Experiment.** On one machine, with 0.8.0's programs and checkers, and no fault:

| Check | Beside the load | The same database afterwards |
|---|---|---|
| The M clinic with hot edits, while its next run goes on | Three of three said "an entry's order is lost". Two also found orphaned index entries and messages. | Both runs' checks pass. |
| The hospital, while 150 of 300 users have only to sign off | 7,350 failures | It passes. |
| The same, with 31 other actions still to come | 7,382, with "ORDER ... is lost" among them | |

**Cause.** The checkers, and not the database.

- The clinic's reads the orders, the queue and the charts in turn, with no view. A save in between has an entry in its chart, and no order.
- The hospital's takes its extract for the last state. Each user who is still signed on gives exactly 49 failures: 48 nodes of `^ZHJOB`, and one record. So d4's 14,065 are what about 287 of its 6,000 users would give.

The databases and outputs of b2 and d4 are gone. So this shows that the overlap is enough to explain them, and not that nothing else was among them.

**After a promotion,** which b10 and d5 never checked. In eight runs the main site lost power under the M clinic, up to 0.9 s after its link to the standby broke, and the load went on after `larch promote`.
The whole database then passed its check each time. From 1 to 51 saves were in the list of lost writes.
In five runs the orders on file and in the list were exactly those acknowledged or interrupted, by count and checksum. Three had one or two *more*. In the two that I went through, the checksum showed every acknowledged order there, and the others were on file.
The load doesn't count a save whose answers it thinks stale, as it will after lost writes, which is their likely source.

**Fix.** Each checker still fails beside a load, but says so in place of a loss.

- After a failure the clinic's reads everything again. If any node differs, it says that the database changed. A view would be neater, but GT.M's file has none.
- The hospital's looks for actions after the extract's time, and for users who are signed on. Lost sign-offs would look the same, so `--ended` gives the failures regardless, and the soak passes it.

**Tests.** `ClinicTest.SavesDuringTheCheckAreNotTakenForLostOrders` and `test_an_extract_from_before_the_end_shows_no_loss`.

**Cost.** A failing check of the clinic takes twice as long.
