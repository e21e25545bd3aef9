# Readers that could not wait starved an editor on their session

**Found by** a tester of the clients.

**How it showed.** Twelve tasks took a shared lock under `wait_for`, and a task that wanted it exclusively timed out after 10 s.

**Cause.** A call that can't wait was tested only against held locks, and not against the line.

**Fix.** It fails as `deadlock` once a waiter in its way has waited a second for the session's own holders.

**Test.** `ReadersThatCannotWaitPassAnEditorOnlyForASecond`, in `tests/unit/client/line_test.cpp`.
