# The last check of 0.8.0's promises

The rig's checker was written with the code, so it may share its blind spots. A second checker, written apart from it, recorded M, Python and C++ clients on the release's code.
It covered runs, transactions, stewards, arbiters, promotions, repairs and the feed, and caught all 45 kinds of doctored record.

One run made 1.38 million calls under 1,011 faults, with 6 promotions, 10 lost sites and 40 damaged stores. It found no wrong value, and no lost write beyond those that promotions may lose.
**It passed 66 of its 68 tasks.** Neither failure was rerun or mended.

| Failure | What is known |
|---|---|
| A C++ block of four reads and one group of conditions failed as `conflict`, while agents and servers were being killed. | Only its own session wrote those nodes, just before. A conflict changes nothing, and `transact` retries it, but the manual allows a needless one only in large transactions. The cause is unknown, and no test shows it. |
| `larch.connect(timeout=None)` raised `Expired`, "the cluster refused to open the session". | An agent was killed for 15 s at about that time. Probably the open applied, its answer was lost, and the session expired before the open was sent again. Such a session has done nothing, so the library could open another. |

It didn't check rights, upgrades, OMI, YottaDB, clock faults or promises of time.
Three of its excuses are wider than the manual: a timed `LOCK`'s `CANCELLED` after any 7 s without an answer, the feed's "too old" in any run with a nearly full disk, and a barrier's conflict after any block of unknown outcome. So it proves nothing about those.
