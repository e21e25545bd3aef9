# A thread whose lock timed out freed another thread's

**Found by** a tester, from the known issues.

**How it showed.** One thread had `try: lock` and `finally: unlock`. Its lock timed out, its unlock freed the chart that another thread was editing, and a dose was lost.

**Cause.** A holder with no count took anybody's, so that locks could be handed on.

**Fix.** [No other holder takes a scope's count](../holders.md), and one that asked in vain takes none. `unlock_all` follows the same rule. **Still open:** a second unlock of one's own lock frees the next holder's bare lock, since it looks like that of one that was handed on.

**Test.** `TasksExcludeEachOtherAndNoneAbortsAnother`, in `tests/sim/scenarios/shared_session_test.cpp`, which catches the planted `stray_unlock`. `test_no_other_thread_frees_the_lock_of_a_with` and the next three, and the expected failure `test_a_doubled_unlock_frees_no_later_holders_lock`, in `tests/process/clients/test_shared_sessions.py`.
