# A clone lacked the writes of sessions that were open at a flush

**Found by** the tester of the release, by comparing clones with their cluster. It was never released.

**How it showed.** One M process set a node 400 times while a backup flushed a store. A clone of that server had 60, and said that it held every entry. Newer sessions' writes were there, so it could be a state that never existed.

**Cause.** A clone replays its server's log with the code that replays an archive. That code masks the secrets of the store's sessions, to match the archive's. The server's own entries are not masked, so those sessions' requests were refused.

**Fix.** A replay is told whose log it has, and masks only for an archive's.

**Why no test saw it.** Each opened its sessions after the last flush.
