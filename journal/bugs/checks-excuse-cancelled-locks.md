# The checks excused a timed LOCK that gave up

**Found by** the review of weakened checks, in the soak and [the last check of 0.8.0](../last-check.md).

That check's checker is not in the repository. No checker here excuses the feed's "too old", or a barrier's conflict after an unknown outcome. But all of these excused `CANCELLED`, which [is now never right](k27-timed-lock-gives-up.md) in an outage:

| Check | It excused | Now |
|---|---|---|
| The rig's checker | It at any time, even with no fault, and a lock that was left held by it | It breaks `fitting-answers`. `test_checker.py` has a case for each. |
| The observer of M programs | It after 8 s of outage | Any is a complaint. The reckoning of outages has gone, with its test. |
| The soak's clinic and hospital | It after 10 s, and they asked again | Any error fails the soak. |
| The soak's `long_outage` | It was demanded. | Every server is down for 13 to 28 s. The `LOCK` must wait, give `$TEST=1`, and hold the name. |

**What the soak still allows.** A backup or an extract may fail under a fault, if one succeeds within five minutes. `larch top` may fail. The spare agent's program must lose its session, and no other may.
A chart's `LOCK` may time out, and the soak doesn't ask whether somebody held it: the rig does. No wait is too long unless the load hangs for minutes, though a lag is reported.

**Run.** 32216f94 passed a soak of 25 minutes with no such excuse, through the proxies, at 7,100 requests/s. Its 150 faults included outages of 21 and 28 s. [The run of 90 minutes](soak-slows-and-grows.md) began before the fix.
