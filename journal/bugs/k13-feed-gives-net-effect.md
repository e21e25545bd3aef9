# The feed gives only a run's net effect

**Found by** the reader of the promises, who set it against "every committed change, in order".

**How it shows.** After `set ^B=1,^A=2,^B=3` in one run, the feed has `^A=2` and then `^B=3`, as one transaction.

**Why the promise holds.** A run commits as one transaction, so `^B=1` is never committed. Only the program itself can read it, as in any transaction. No other session, view, backup or restore can. Nor is there an instant at which only one of the other two has applied, so no reader could have seen an order. At each `last`, a copy made by the feed is the database as it was, and the database was never anything else. The simulator checks that after every entry.

A value that another session could have seen is in the feed. A run ends before each output, `HANG`, `JOB` and call-out. An unlock in mid-run takes effect only with its commit, so no other holder comes between.

**What differs from a file.** GT.M's journal has each `SET`. A reader that wants those, as an audit might, needs `gtm-env --no-runs`, and even then gets only the net effect of a `TSTART`. The program doesn't choose where a run ends, so the same program can give different feeds.

**Not chosen.** A run could send each update in the program's order. But a report that builds and kills 500 scratch nodes would then log 502 updates in place of one, and pass the 256 that escrow takes. We did not measure that.

**Tests.** `test_a_transaction_gives_only_its_net_effect`, and the simulator's `FeedWatch`. Neither runs M. Nothing was changed.
