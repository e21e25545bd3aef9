# Every SQL lookup was recorded as an extract

**Found by** a tester of the clients.

**How it showed.** Sixteen lookups of seven bytes used up the minute's lines, and a real extract got none.

**Cause.** Any page that named a view counted as more than a page, and SQL names one in every read.

**Fix.** A page counts for the bytes that were sent, unless it begins a view's walk of a whole global or of the tree. So an `extract` of one small chart is now only in `larch access`.

**Test.** `test_a_lookup_is_not_recorded_as_an_extract`, in `tests/process/sql/test_sql_seeks.py`.
