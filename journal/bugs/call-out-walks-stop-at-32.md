# The 33rd long walk of a call-out fails

**Found by** the tester of the clients and connectors.

**How it showed.** It failed as `limit`, where the manual said that 64 may be open.

**Cause.** A long walk needs a view, and a session has at most 32 of those.

**Fix.** None in the product: the manual now states that limit. So the earlier promise of 64 is still not kept.

**Tests.** None.

**Cost.** None.
