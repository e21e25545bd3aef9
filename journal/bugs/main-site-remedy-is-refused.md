# The manual's remedy was refused at the main site

**Found by** the third tester of the fixes to sites.

**How it showed.** After a power cut with the second site lost, `promote --site main` was refused, and `site resume`
exited 1 though it had worked.

**Cause.** [That refusal](k2-three-and-two.md) is meant, but I had not changed the manual's table.

**Fix.** The table gives the other way. `site resume` exits 0, and shows the next step.

**Tests.** None of its own.

**Cost.** None.
