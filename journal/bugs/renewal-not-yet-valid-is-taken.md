# Servers gave up good certificates for ones that were not valid yet

**Found by** the tester of the manual's warnings.

**How it showed.** Servers took up certificates that began the next day, and then no agent or tool could connect.

**Cause.** `Tls::load` checked the end of the dates, and not their start.

**Fix.** A renewal is verified as a peer would verify it, with its authority. One that is not valid yet is tried again until it is.

**Tests.** `NetworkTest.ARenewalIsTakenUpOnlyOnceItIsValid`.

**Cost.** None.
