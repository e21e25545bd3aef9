# A feed's position could go back

**Found by** the tester of rights and the feed.

**How it showed.** While one change waited for the end of its transaction, the position was that of the last change
given, however old. A reader of a quiet subtree that stored it then could later be told that it was too old.

**Cause.** `Subscriber` forgot how far it had read with nothing to give.

**Fix.** It remembers that when a change next arrives.

**Tests.** `Subscriber.ItsPositionNeverGoesBack`.

**Cost.** None.
