# A follower relayed into a silent connection

**Found by** a tester, who read it in the code. It has been shown only on the relay by itself.

**How it showed.** A follower relays on a connection of its own. If that died silently while Raft's went on, every `Attach` went into it until TCP gave up after 10 s. An agent with no other way would lose its sessions.

**Cause.** Only agents watched for silence, and their new connections led to the same dead one.

**Fix.** The follower closes it once an `Attach` or a heartbeat has gone unanswered for 3 s, with nothing else arriving or moving.

**Test.** `Relays.TheLeaderIsDialledAgainIfItsConnectionFallsSilent`.

**Cost.** None.
