# A read was listed at the end of its program's pause

**Found by** a tester of the record of access.

**How it showed.** A program read a chart and was suspended for 6 s. The row's only time was 6 s late.

**Cause.** A visit has two ends, and only `--json` showed the first.

**Fix.** A row whose ends are over 2 s apart shows both.

**Test.** `test_a_read_before_a_pause_is_listed_with_both_its_ends`, in `tests/process/gateways/test_access.py`.
