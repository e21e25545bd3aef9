# One task's lock timeout failed another task's write

**Found by** the tester of the later fixes.

**How it showed.** A helper under `gather` returned a lock's timeout. Before its starter could test that, a third task's write raised `LockTimeout`.

**Cause.** [An earlier fix](aio-timeout-passes-for-grant.md) gave an ended task's untested timeout to whichever task wrote next.

**Fix.** It goes only to the nearest running ancestor that has connected or made a lock call.

**Still open.** asyncio doesn't say who started a task. So a starter that has done neither is not guarded, and until it tests the result, that ancestor's next write raises in its place.

**Tests.** `test_a_helpers_timeout_stops_its_starter_and_no_other_task`. `test_a_helpers_timeout_stops_a_starter_that_never_locked` is expected to fail.

**Cost.** That gap, which the earlier fix had covered.
