# A block's condition on its own increment can fail needlessly (open)

**Found by** the tester of the C and C++ fixes. A regression from letting a block's conditions see its earlier writes.

**How it showed.** A block incremented a node, and added a group that required it to have a value. Another session's increment failed the commit, which changed nothing and named a condition that doesn't exist.

**Cause.** Probably, the condition is worked out from a read of the node, which then becomes a condition itself.

**Not tried, for want of time.** Settle such a condition without the read. The change stays, since the old bug booked a bed twice.

**Test.** None yet.
