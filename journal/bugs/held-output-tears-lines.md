# Jobs that shared a pipe had their records torn

**Found by** a tester of M's runs.

**How it showed.** Four jobs wrote records of 100 bytes to one pipe. About 5 of 60,000 had another job's data in the middle.

**Cause.** A run joined up to 64 KiB into one `write`, and a pipe keeps only 4 KiB together.

**Fix.** A flush keeps the bounds of the program's writes, and joins only as many as fit in `PIPE_BUF`. Nothing is held for a socket of datagrams.

**Tests.** `test_a_flush_joins_only_what_a_pipe_keeps_whole`, which reads each write by itself.

**Cost.** A system call for each 4 KiB of held output.
