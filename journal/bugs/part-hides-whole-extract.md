# After one large chart, a walk of its whole global was not recorded

**Found by** the tester of the fixes to conflicts and rights.

**How it showed.** The record had only "extract part of ^PAT".

**Cause.** Our fix for walks-missing-from-record made one line for each session and global.

**Fix.** A part, the whole and plain reads are counted apart.

**Tests.** `test_neither_a_few_gets_nor_one_chart_stand_for_a_whole_global`.

**Cost.** None.
