# The way back died silently if a region's file was missing

**Found by** the tester of the fixes to moving in.

**How it showed.** Exit 194, with no output and no change.

**Cause.** The new count of triggers opens every region, and its error went to the device that hid the list.

**Fix.** It halts with status 1 and GT.M's error, which names the file.

**Tests.** `test_the_way_back_names_a_region_whose_triggers_it_cannot_list`.

**Cost.** Such a region needs a `mupip create` first, though no change touches it.
