# After a change of rights, a plain unlock ended the session

**Found by** the tester of rights and the feed.

**How it showed.** A session held `^PAT(7)` and `^PAT(7,"orders")` when its right to `^PAT` went. Unlocking the outer one failed as `denied`, and ended the session.

**Cause.** The client grants an inner lock by itself, and sends it with the outer one's unlock. The leader took it for a new lock, in a deferred batch.

**Fix.** From format 7 on, the leader asks for no right to a lock below one that the same request frees, in a batch or a commit. Only the state machine knows whether the session really holds that cover, so it denies the request otherwise. Old clients gain too.

**Tests.** `test_nested_locks_can_be_freed_once_their_right_has_gone`, in three ways, and `Batches.ALockWithoutItsCoverIsDenied`.

**Cost.** None. It begins at the confirmation.
