# `gtm-follow` said "0 s behind" after journaling had stopped

**Found by** the tester of moving in and disks.

**How it showed.** The site's journal disk filled, and the cluster lacked 12,776 nodes with no word from the follower.

**Cause.** It looked at the database only once a journal was closed, and GT.M drops such a journal open.

**Fix.** Whenever a region has nothing to read, its database's header must say that journaling is on, and to this file.
If not for 5 s, or if the journal has been deleted, the follower stops, also while other regions are busy. If it can't
read a database, each report says so.

**Tests.** `test_a_journal_that_the_site_dropped_without_closing_stops_the_follower`.

**Cost.** Two small reads at each look. Updates that a killed process left only in GT.M's shared memory stay unseen
until a rundown, which `--to-end` waits for.
