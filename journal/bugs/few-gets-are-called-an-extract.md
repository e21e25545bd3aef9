# A hundred gets were recorded as an extract

**Found by** the tester of the fixes to conflicts and rights.

**How it showed.** Gets of 100 patients' names made the line "extract ^PAT".

**Cause.** Our fix for walks-missing-from-record counted the wide fills with which a cache answers scattered misses.

**Fix.** A fill counts only behind a step in order, and such a line says "much of".

**Tests.** `test_neither_a_few_gets_nor_one_chart_stand_for_a_whole_global`.

**Cost.** A loop of gets that its cache serves makes no line.
