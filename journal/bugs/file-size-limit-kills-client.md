# A small `ulimit -f` killed a client

**Found by** the tester of the C and C++ clients.

**How it showed.** Under 132 KiB, it died of SIGXFSZ as it connected.

**Cause.** The limit covers the rings' memory file, and `ftruncate` raises the signal as well as failing.

**Fix.** `memory_file` looks at the limit first, so the client uses its socket. An agent whose lease table doesn't fit says so at its start.

**Test.** `RingsUnderAFileSizeLimit`, in `tests/unit/net/rings_test.cpp`.

**Cost.** None.
