# Small kills freed nothing on nearly full disks

**Found by** the tester of the fixes to load. [The fix for walks](walk-and-kills-while-nearly-full.md) brought it.

**How it showed.** Documents of 300 KB were killed in no set order, and writes stayed refused.

**Cause.** The server compacted each global from its first kill to its last in one go, and asked for twice that room first, which was more than the reserve has. Over 48 tables it forgot the kills, as 0.6.0 did too.

**Fix.** `DeletedSpans` keeps where the kills are, and they are compacted in slices, 48 tables at a turn. The room asked for is what one slice can take, and never more than the reserve holds for compactions.

The tester of this fix found that a restart forgot them. A note in the store now has the next start go through the whole tree, after any newer kills.

**Wrong guess.** That a slice of two tables rewrites two. One small table of deletes takes along all that it overlaps, up to about 25.

**Tests.** `test_small_kills_in_no_order_give_room_back`, `RoomAfterRestarts.KillsAllOverALargeGlobalAreCompactedToo` and `DeletedSpans.*`.

**Cost.** While a disk is short, kills all over a huge global have all of it rewritten, and a restart in their midst the whole store.
