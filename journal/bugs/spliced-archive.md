# The archive joined two histories

**Found by** the tester who started from other systems' public bug reports.

**How it showed.** All servers were put back to a cold copy, and elected the same term again. The archive carried on, `--check` said "all intact", and a restore gave a state that never existed.

**Cause.** An index and a term were taken to name a history. Raft promises that only while no acknowledged write is lost.

**Fix.** A `Fingerprint` adds the leader's two clock readings, in microseconds, from the last entry that has any. The head and each manifest record one.

- The archive asks from that entry, and compares at every fetch.
- If a working majority's log ends before the archive's, it stops at once. It used to wait in silence.
- It leaves the file `parted`, since a service that is restarted each second would otherwise take the loss for a gap, once the servers had dropped that log.
- `log_from` is the one place where a backup meets the log, and refuses a mismatch. `--follow` counts only a backup that matches.
- Founders of a restored cluster had the same fault: one entry of two histories gave them one origin. It now includes cluster time, which every store has.

| Other ways | Why not |
|---|---|
| Compare the last entry's bytes | A term's first entry is empty, and the same in both histories. Archived entries are also masked and encoded again, so a stored hash would depend on the release. |
| A running hash in the state | It costs the applying thread a hash of every entry, and a replay of masked entries would get another. |
| Refuse a backup into a folder with a lost log | The cluster would go without backups just after a disaster. |

**Tests.** `tests/unit/replica/histories_test.cpp`, and `tests/process/test_histories.py`.

**Cost.** Manifests and heads are in format 2. A backup reads one piece of its server's log, which shows in the operators' record. The first `--follow` after the upgrade takes a backup.

**What is left.** A backup in format 1 has no fingerprint. A replay compares its term with the log's, but `--check` can't, and a reused term goes unseen.
