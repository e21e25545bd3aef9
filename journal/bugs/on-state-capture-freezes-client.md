# What `on_state` captured could freeze the client

**Found by** the tester of the C and C++ clients.

**How it showed.** It held the last copy of another session. When its own session ended, every call hung, and no lease was renewed.

**Cause.** The core destroyed the options under the client's mutex, which the captured session's destructor takes.

**Fix.** `SessionLink` owns `on_state` and `is_alive`, and destroys them outside the mutex.

**Test.** `WhatASessionsOptionsCaptureMayUseTheClientAsItGoes`, in `tests/unit/client/blocking_test.cpp`.

**Cost.** None.
