# A server could not start on a store that it had by group

**Found by** the tester of the fixes to disks and backups.

**How it showed.** In reading the code: the server would fail at start in a container that gives it its volume by group.

**Cause.** The fix that closes the store's folder to other users changed its mode, which only the owner may.

**Fix.** It warns and goes on.

**Test.** `OpensAStoreThatItMayUseButDoesNotOwn`.

**Cost.** None.
