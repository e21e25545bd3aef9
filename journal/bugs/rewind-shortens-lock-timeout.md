# A `LOCK` timed out early if its run was rewound after a berth

**Found by** the tester of [berths](../berths.md), which had caused it. It was never released.

**How it showed.** Clerks with `LOCK:12` got berths after 7 s, lost the name to the first of them, and had `$TEST=0` after 8 s.

**Cause.** A later attempt's timeout lay in a static variable. A checkpoint can now fall between two attempts, and a rewind took back when the attempt began, but not that variable. The simulator has its own copy of this code.

**Fix.** It goes back with the rest of the command.

**Test.** `test_a_timeout_is_kept_if_the_first_waiter_keeps_the_lock_after_all`.
