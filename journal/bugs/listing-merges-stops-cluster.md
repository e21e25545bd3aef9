# The listing of merges for the feed stopped the whole cluster

**Found by** the tester of the fixes to the feed. [That fix](merges-leave-gap-on-every-server.md) caused it.

**How it showed.** With 64 MiB of memory, 16 merges of 4 million nodes beside six writers of notes stopped sets, locks
and new sessions for over 30 s.

**Cause.** A flush waited for all 16 listings. Only large writes were slowed, so small ones filled the memtables, and
every applier stopped.

**Fix.** Only four huge merges may be unlisted. Once a third memtable or 64 MiB wait for the feed, no large merge begins
or is copied, and all writes take turns by session, at a pace that would use up the room that is left in 20 s. So that
room shrinks ever more slowly, while locks and sessions go on. The server's log says so.

**Tests.** `WritesSlowDownWhileTheFeedIsShortOfRoom`.

**Cost.** The pace has a floor of 50 KB/s, so a listing of minutes could still stop the appliers, until
[flushes ceased to wait](long-listing-stops-writes.md). Only the leader's feed is looked at.
