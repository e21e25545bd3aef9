# Tests that depend on chance

**Problem.** CI passed on 41bd865a, and then failed on the same commit. Three kinds of test can do that, or can flip with an unrelated change.

## Fuzzers

They run for 15 s from a fixed seed, but how far they get depends on the machine. The second run reached a real bug: a job's command, applied in a format before 6, used a lock table that wasn't there. A leader logs no such command before format 8, but the state machine must take any entry. Ten longer runs each found it within 90 s.

A fixed count of runs might have hidden it, so the time limit stays. **Fuzz far longer than CI does before a release.** After the fix, each fuzzer ran for 20 minutes, and for 4 more after that day's new assertions, and found nothing.

## Planted bugs that few seeds catch

Any change of timing draws the seeds anew. Five searches had grown to minutes: `answer_leaves_floor` was first caught at seed 2,793, `read_when_deposed` took 9 minutes, and `keep_given_up_locks` 272 s. We stopped one of the two `early_reads` after 460 s, though both had been caught before seed 400 that morning.

Each now has a story that catches it at once. **The cost:** nothing shows any longer that random seeds reach those five. And `read_when_deposed`'s story shows only a wrong "expired", so its stale read is left to the rig.

## Bounds on one simulated run

They repeat exactly on one commit, but eight more bytes in a `Pong` failed two of them. No bound was widened.

| Bound | Over many seeds |
|---|---|
| The thirty's waits: a mean of 40, and 42 each | The mean was 40.2, so it had passed by luck. [Busy counters](busy-counters.md) brought it to 37.5, and the worst of 32 to 39.25. |
| `LargeSite`'s p99 of 100 ms | 3 of 16 fail. Two slow registrations in a row delay over 1% of one second's saves. Pooling four seeds would be as strict, and steady. |
| `Overload`'s recovery within 15 s | 3 of 10 failed, before the last change to it. That is a real weakness of [the door](a-door-in-the-agent.md). |

## A check that binds little

The rig excuses a late grant to a killed `--reopen` process whose last `LOCK` had no answer, until a lease after the last fault that could have held it back. It counts every fault as such, and faults are seconds apart, so that is usually the round's end. After any unlock it also no longer knows that such a process holds another lock. It should count only faults on that session's path, and track holds by name. Sessions without `--reopen` get neither excuse.
