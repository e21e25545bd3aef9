# `varchar(30)`, `now()` and lists of dates read the whole table

**Found by** a tester of SQL.

**How it showed.** Five ordinary conditions on a leading subscript each passed all 20,000 nodes.

**Cause.** A seek was made only where it could be exact.

**Fix.** PostgreSQL tests each row again, so a seek is widened instead: by half a unit for a scale, trailing blanks for a length, and a day for a zone. A list is the union of its values' seeks.

**Tests.** `test_modifiers_zones_and_lists_of_dates_are_sought_widely_enough`. The random conditions now have modifiers and zones too.

**Cost.** None.
