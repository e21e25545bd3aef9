# A long awaited M scan crawls beside one writer

**Found by** the tester of the last fixes to M.

**How it showed.** A transaction over 30,000 records of 1 KB took 9 tries or more and about a minute, and froze the writer for up to 31 s, on a busy machine. 0.8.0 made 47 commits in 15 s.

**Cause.** Our checks of a try's reads as it goes. By the finder's reading, `copy_is_old` goes through the log for each piece of 4 KB.

**Fix.** None yet.

**Tests.** None yet.

**Cost.** See above.
