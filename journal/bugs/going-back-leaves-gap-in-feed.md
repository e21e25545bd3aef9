# Going back to 0.8.0 after a crash left a gap in the feed

**Found by** the tester of the fix to [long listings](long-listing-stops-writes.md).

**How it showed.** All servers crashed while a huge merge was being listed, and were started as 0.8.0. A position that was seconds old failed as `view_lost`, twice in two. A clean stop left no gap.

**Cause.** This release goes back to an older store, a *fallback*, and lists the merge again. It kept that inside the store's folder, where 0.8.0 neither looked for it nor deleted it.

**Fix.** 0.8.0 opens the `store-*` whose name sorts last, and deletes the rest. So fallbacks now lie beside their store, under names that sort after it, with the oldest last. Both releases then go back to the same entry. If 0.8.0 has run on a fallback, this release takes that as the store, and renames it.

**Tests.** `TheLastReleaseGoesBackJustAsFarAndWhatItThenWritesStays`, which opens the folder as 0.8.0 does. `ADamagedFallbackLeavesTheStore` and `FallbacksGoWithTheStoreThatACopyReplaces` guard what the move could have broken. The tester's script passes on the real 0.8.0, also when it then upgrades again.

**Cost.** If 0.8.0 finds a fallback damaged, it copies another server's store, where this release would use its own and have a gap. Once it runs, 0.8.0 can still drop changes by [its own bug](merges-leave-gap-on-every-server.md).

**Not chosen.** Flushes could wait for the feed until the upgrade is confirmed. That is three lines, but a huge merge beside heavy writes would then stop every call, for as long as the operator tries the release out. That needs no fault, and 0.8.0 doesn't do it.
