# `^%LarchJobs` failed for users who couldn't write to the folder

**Found by** a tester of upgrades.

**How it showed.** It raised `OBJFILERR`, until somebody who could write there happened to call it.

**Cause.** `gtm-env` put only the source there, and GT.M compiles into the same folder.

**Fix.** `gtm-env` compiles it, for the character set of its own environment.

**Tests.** `test_the_routine_of_jobs_links_for_a_user_who_cannot_write_to_the_folder`.
