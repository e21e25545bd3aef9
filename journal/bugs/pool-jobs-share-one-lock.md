# A pool's jobs all held one lock

**Found by** a tester, from the known issues.

**How it showed.** Twenty requests locked a chart by `run_in_executor`, and each added a dose. All succeeded, and the counter was 4.

**Cause.** Such a pool gives its jobs no context, so all the jobs of a thread were one holder, and each lock counted as a repeat.

**Fix.** Python finds the job's frame on the stack, for `ThreadPoolExecutor` and `ThreadPool`. **Still open** for other pools, and in C and C++, where the next job looks exactly like a counted repeat.

**Test.** `test_so_is_each_job_of_a_pool`, and the expected failure `test_so_is_each_job_of_a_pool_of_the_programs_own`, in `tests/process/clients/test_shared_sessions.py`.
