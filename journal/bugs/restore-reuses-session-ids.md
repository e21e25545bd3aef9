# A restored cluster gave out old session ids

**Found by** the tester of the operator's tools.

**How it showed.** A program lived through a restore and connected again. Its new session had its old one's id, got no answers, and was renewed all the same, so its lock stuck.

**Cause.** A restore erased the counter of ids. The client library finds a session by its id, and forgot the id when the old session was dropped.

**Fix.** Keeping the counter would not do, since the old cluster gave out more ids after the backup. They now leap as fencing numbers do, by the date of the new certificates.
A wholly new cluster behind the same socket can still repeat an id, so the library then also ends the older session, and leaves the id to the newer.

**Tests.** `Restore.SessionIds*` and `EndedSession.OneWhoseIdAnotherCluster*`.

**Cost.** After a restore, ids have 15 digits, and take about five more bytes in each message.
