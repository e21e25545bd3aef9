# After a crash of the machine, `^TMP` failed at every login

**Found by** the tester of a site's upgrade, FileMan and certificates. Each reference raised `REQRUNDOWN`.

**Cause.** GT.M refuses a file whose shared memory has gone, and nothing ran it down.

**Fix.** `gtm-env` tries to open the file, and runs it down if that fails. It leaves it alone while any program holds a byte of the file of jobs, since one in another container looks just like a crash.

**Test.** `test_scratch_globals_work_after_their_machine_has_crashed`.
