# The rig had grown weaker on the real GNP port

**Found by** the tester of the fixes to the ports.

**How it showed.** Once `gnp` programs ran the library, only `unguarded` ones sent the port requests. They had no timed waits, and were missing from the default clients and the planted-bug tests.
And two tests of a grant that crosses a cancel took `EXPIRED` for an answer at any time.

**Fix.** `unguarded` is a default client, has its planted-bug tests, and waits for 1 s again. `EXPIRED` passes only if the waiter is older than a lease.

**Not restored.** No unguarded program is both frozen and given timed waits. It can wake to a grant and a timeout together, which is [an open fault of GT.M's client](../no-gnp-port.md), and the checker no longer excuses that.
So in a run with `freeze_client`, one recorder has the waits and the other the freezes.
