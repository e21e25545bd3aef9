# Reinstalled voters passed a standby that was out of reach for 4 seconds

**Found by** the tester of the sites' fixes.

**How it showed.** They served an empty database.

**Cause.** Founders waited only a second for replicas.

**Fix.** They wait for a standby as restarted voters do, and take an empty folder's answer too.

**Tests.** `LastCopy.VotersThatWereFormedAgain*`.

**Cost.** A new cluster whose standby has not started needs `larch site resume`.
