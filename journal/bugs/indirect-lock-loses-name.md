# A `LOCK` list was granted without its indirect first name

**Found by** the tester of [the fix for failed inner commands](failed-inner-lock-joins-outer.md), which brought it. `lock +(@$$chart(),^C):1` set `$TEST` while another process held the chart, if the function had trapped an error in a `LOCK` of its own. Unlocks, `ZALLOCATE` and `ZDEALLOCATE` lost the name too.

**Cause.** The failed command's record was dropped only once M's stack was shallower than it had been. An indirect name is given from a frame that is as deep, so the name went into that record. The outer command then seemed to have none, and its list was emptied.

**Fix.** Each record also holds its `$ZLEVEL`, to which an indirection adds nothing. Records of deeper levels are dropped before a name is taken.

**Test.** `test_nor_does_it_cost_the_other_an_indirect_first_name`.

**Cost.** The engine counts its frames once for each name, and twice more for each command. That was not timed.
