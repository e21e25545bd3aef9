# A transaction of 1,200 scattered reads conflicted at a change of leader

**Found by** the tester of the record.

**How it showed.** It read two globals in turn for 600 patients, and failed after `larch member transfer`, with no other session.

**Cause.** A proof was left out beyond 24 KiB of references, which the manual didn't say.

**Fix.** A new leader seldom needs the proof now (see [handover-hides-rewritten-read](handover-hides-rewritten-read.md)). From format 7 a proof may have 256 KiB. A long one travels in a field of its own, which an older agent or server drops, where it would have refused the commit as `limit`.

**Tests.** `test_scattered_reads_outlast_a_handover` and `Rivals.LongProofsWaitForRoom`.

**Cost.** Such a commit is up to 256 KiB longer on its way to the leader.
