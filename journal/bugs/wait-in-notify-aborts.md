# Waiting in a `larch_notify` function aborted the process

**Found by** the tester of the C and C++ clients, by reading.

**How it showed.** The C++ client's exception left through C. Also, `larch_ready` stayed false after a notification.

**Cause.** `larch_poll` caught nothing, and only it could make a call ready.

**Fix.** The call ends as `LARCH_OUTCOME_UNKNOWN`. `LARCH_INVALID` would be untrue, as the request goes on, and a poll that returned false would make a loop spin on the client's thread. A notification makes its call ready.

**Test.** `a_notify_function_that_waits_gets_an_error`, in `tests/process/clients/c_api_check.c`.

**Cost.** One allocation for each notification.

**Replaced.** That left the call running, so a walk skipped a page. Such functions now have [a thread of their own](../client-loop.md#callbacks), and may wait.
