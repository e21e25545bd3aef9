# A list of locks whose last frame had 256 names counted some twice

**Found by** the reviewer of the design.

**How it showed.** `LOCK -(...)` of 543 names, each held twice, freed 31 of them.

**Cause.** GT.M sends a frame of 256 names with the length and count of the frame before, so it ends with that frame's last names.

**Fix.** GT.M merges a list's repeats, so a frame of over 256 names that ends with the same name as the one before is stale. The list is refused as `INVALID`.
Only the last names are compared, since `A` and `^A` are different names to GT.M and could give a true repeat.

**Test.** `AListThatEndsWithTheRemainsOfItsLastFrameChangesNothing`.

**Cost.** None.
