# A large transaction that timed out on full disks jammed its session for good

**Found by** the tester of the core.

**How it showed.** Other sessions wrote again once there was room. This one stayed live with its lock, and every call failed.

**Cause.** A refused part drops the earlier ones, but the session sent only the refused ones again.

**Fix.** [All go again](timed-out-parts-jam-session.md).

**Tests.** `CommitInParts.AlsoIfALaterOneFoundNoRoom`.

**Cost.** Each further attempt sends the whole transaction, so the pause between two grows with its size, to 2 s.
