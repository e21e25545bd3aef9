# `VIEW "FLUSH"` crashed a process that had used no global

**Found by** a reading of GT.M's source. Nine more keywords did the same, and all but one also whenever they named a region in Larch. So did `YDIRTREE`, which `^%GBLDEF` uses.

**Cause.** GT.M leaves out remote regions, but learns that a region is remote only as it opens it. It leaves out none that the command names.

**Fix.** The library opens the regions first, and takes the remote ones out of a list. `YDIRTREE` of a remote global raises an error.

**Test.** `test_a_view_of_files_passes_over_larch_even_before_the_first_reference`, `test_a_view_of_files_still_reaches_the_local_ones`. Each other keyword that takes a region was tried once, as `VIEW` and as `$VIEW`.
