# A later `LOCK` of a run with a berth timed out early

**Found by** the simulator's random seeds. [Berths](../berths.md) had caused it, and it was never released.

**How it showed.** A run that began at a berth came to another `LOCK`, whose name was taken. The run's commit took 76 ms of that command's 500, in which nobody had asked for the name.

**Cause.** A timeout starts again after such a commit, unless the command has already waited for a berth. Every `LOCK` of a run with a berth passed for that one.

**Fix.** Only the run's first call does.

**Test.** `test_random_faults_break_no_promise_and_reach_the_rare_paths`, in which four seeds failed.
