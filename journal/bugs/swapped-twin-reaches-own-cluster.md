# Twin folders that swap device numbers are taken for each other (open)

**Found by** the tester of the M fixes.

**How it showed.** A test volume was a block copy of production's, and they swapped device numbers. After `gtm-env` ran on test's folder, a program with production's saved environment killed production's global through test's directory, with no error.

**Cause.** `is_own_database` accepts the folder's mark wherever the file lies.

**Not tried, for want of time.** Also compare the folder that the file was opened in.

**Test.** None yet.
