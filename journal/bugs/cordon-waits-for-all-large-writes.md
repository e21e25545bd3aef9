# A cordon stopped small writes until all large ones had drained

**Found by** the tester of the core. A regression from [the fix for costly blocks](costly-block-is-retried-for-ever.md).

**How it showed.** 40 sessions rewrote documents of 1 MB, with 100 Mbit/s between servers. One block listed the documents, and a bystander's small set below one of them took 3.4 s, against 0.02 s in 0.6.0.

**Cause.** The cordon shut out all new writes at once, and then waited for those under way. Those include every large write that only awaits its turn.

**Fix.** The cordon first stops only new writes that take turns. It stops small ones once the queued writes have applied. A short write that its scout finds heavy meanwhile waits for the cordon to fall, or it would bring the whole queue back. The set now takes 0.1 s.

**Who waits for what.** Each step waits for a list of writers that only shrinks, so the group comes through. A write that a cordon has stopped is under way when the next one rises, so it waits for only one.

**Tests.** The two of `QueueInACordon`. Before, all 22 queued writes passed one small one.

**Cost.** A cordon beside large writes takes up to one more commit. The block still waits for the queue, as one more large write would: 4.2 s, against 0.8 s in 0.6.0.

**Rejected.** Sending the queued writes behind the cordon once. The block would be quick, but the next block's cordon would have to wait for them all, and the fault would be back. Doing so every time would starve them.
