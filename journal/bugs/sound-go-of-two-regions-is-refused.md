# A sound GO extract of a global that spans regions is refused

**Still open.**

**Found by** a new tester, in the fix of a GO value that overwrote another node.

**How it showed.** MUPIP writes such a global region by region, so its references are out of order, and `load` refuses the file.

**Cause.** That order is the only sign of a value's line that looks like a reference.

**A lead.** None is known. The refusal stays, since the old bug overwrote a chart. ZWR loads.

**Test.** None.
