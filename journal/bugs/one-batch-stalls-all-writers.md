# One batch of slow transactions held up every writer

**Found by** the tester of the changes to M's transactions and terminals, which had caused it.

**How it showed.** Writers of unrelated globals waited for 8 s of 20.

**Cause.** A fourth try claimed everything if the first three had been cut short, however long it was.

**Fix.** It does so only if the third took under 250 ms.

**Tests.** `LostTries.WidenAClaimToEverythingOnlyOnce`.

**Cost.** A slower one may need one more try for each busy global that it reads.

[A later fix](fourth-try-holds-up-all-writers.md) has replaced this one.
