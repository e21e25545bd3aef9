# A large transaction that timed out jammed its session, with its locks

**Found by** the tester of the core.

**How it showed.** A commit in parts waited over a minute behind merges. Every later call of that session was `unavailable`, on an idle cluster.

**Cause.** The cluster had dropped the parts. The session took the commit's refusal for a full disk, and sent it for ever without them.

**Fix.** The session keeps the parts until their commit is answered, and sends all again from the first. A part never goes again by itself. If one has failed for good, the commit fails in the same way, and is not sent again. Nothing is pipelined behind a commit in parts, so nothing can pass it.

**Tests.** `CommitInParts.*`.

**Cost.** The client holds the parts' memory until the verdict. An unlock behind such a commit takes its own trip.

**What failed.** Seed 510 of the simulator, whose history took each part for a write that must apply just once. It now demands that of the commit, which stands for all the updates.
