# A pipeline gained one request for each cordon

**Found by** the tester of the last fixes. A regression from [the fix for costly blocks](costly-block-is-retried-for-ever.md).

**How it showed.** 16 sessions' blocks listed 60 documents of 1 MB, while another pipelined `set_piece` below one. 500 took 20 s, against 1.1 s in 0.6.0.

**Cause.** A request meets the cordon of the moment when it becomes the first of its session. One that needs a scout or a turn leaves the loop, and the next cordon rose at once, ahead of the rest.

**What it could harm.** The session's unlock waited behind its writes, as order demands, so others' timed locks could fail. No lease could lapse, since renewals and cancels never wait in `LargeWrites`.

**Fix.** The next cordon waits until the sessions that the last one held up have caught up, but no longer than that one stood. So pipelines and costly groups each have at least half of the time. The 500 now take 0.2 s.

**Tests.** In `PipelineAmongCordons.DoesNotWaitForOneAtEachWrite`, about 25 groups pass 60 writes, against 310 before. `NorDoesAnEndlessOneStarveTheGroups` guards the other side, and fails without the limit on time.

**Cost.** Beside a pipeline in their range that never ends, groups that need cordons may go at half the rate.

**Rejected.** Counting a session's whole queue as under way when a cordon falls. The next cordon would stand until 64 large writes had had their turns, and hold up every small writer meanwhile.

**Wrong guess.** The first test passed without the fix, since the simulator's scouts were too quick for cordons to follow each other.
