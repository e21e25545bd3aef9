# A poll counted a failure as read

**Found by** the tester of the C and C++ clients.

**How it showed.** After `larch_poll` of a refused lock, a write applied without the lock. A poll also took a failed write out of the next barrier's report.

**Cause.** `Ticket::fetch` told the session of any failure. Only [a grant's warning](poll-hears-warning.md) waited for the reading.

**Fix.** Both are heard in `Ticket::hear`, when the program first reads the result.

**Test.** `a_poll_does_not_read_a_failure`, in `tests/process/clients/c_api_check.c`.

**Cost.** A failed lock that is polled and freed unread now stops later calls as any unread one does.
