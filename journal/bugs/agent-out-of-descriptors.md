# An agent gave its links to the servers away to clients

**Found by** the tester of heavy use.

**How it showed.** With 256 files and 300 clients, a rolling restart left the agent with no server, and its sessions expired.

**Cause.** A waiting client took each descriptor that came free, before the next dial could.

**Fix, test and cost.** As for [strangers on a server](strangers-exhaust-descriptors.md): the top quarter is kept for dials. A client beyond the limit is closed at once, and tries again.
