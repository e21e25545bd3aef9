# An unlock in a transaction can take effect before the commit

**Found by** the fixer of [its deadlock with a child](unlocked-chart-deadlocks-with-child.md), as what that fix left.

**How it showed.** A wait for a lock or a child gives such a name back. If somebody then held it for 2 s, a bare `TSTART` raised `TRESTNOT`. But one endless `READ` of a socket kept it for ever.

**Cause.** The library can't tell whether the other program needs the name.

**Fix.** In part. A try that can't restart waits for the name at its commit. A `READ` of any device but the principal one gives it back after 5 s.

**Tests.** `test_a_bare_tstart_waits_at_its_commit_for_a_name_that_it_gave_back`, and `test_a_transaction_that_reads_a_socket_gives_its_unlocked_name_back`.

**Cost.** That wait may close a cycle, and then raises `DEADLOCK` after 10 s.

**Since 0.10.0** [the commit takes no lock](../commits-take-no-lock.md), and the first of those tests is gone. The unlock comes early, as on a file.

**What failed.** I kept the name through the first 5 s of a child. A tester then showed a child whose `LOCK` of 3 s failed, and a pipe that deadlocked, both of which work on a file. That is undone: see `test_a_child_gets_a_name_that_its_parent_has_unlocked_as_on_a_file`. An error would break the same programs, so no rule can both match a file and wait for the commit.
