# `gtm-check` missed code in `$ZTE`

**Found by** the tester of the second fixes to M.

**Cause and fix.** GT.M takes `$ZTE` for `$ZTEXIT`, and the check wanted one letter more. It no longer does.

**Test.** A case in `tests/unit/migration/check_test.cpp`.
