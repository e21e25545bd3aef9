# After a damaged record was moved aside, `larch access` always failed

**Found by** a tester of the operator's tools.

**How it showed.** The operator renamed it as the archive advised, and every later question exited 1.

**Cause.** Any `access-*` was read, and the first damage ended the command.

**Fix.** Damage in one that was set aside is a warning, and a gap for a question that reaches back before the new record.

**Test.** `test_a_damaged_record_that_was_set_aside_is_a_gap_only_in_its_own_time`, in `tests/process/gateways/test_access.py`.
