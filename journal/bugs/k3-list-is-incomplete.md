# The list of lost writes was empty after a start on a full disk

**Found by** the tester of sites.

**How it showed.** Every list said `0 lost writes, but the list is INCOMPLETE`.

**Cause.** A start with under 64 MiB free deleted `changes/`, before the server could know of the promotion.

**Fix.** A start deletes no changes. Where they have a gap, the list gives the requests in the log instead, and still
says `INCOMPLETE`, since some may have been refused.

**Tests.** `test_a_list_is_whole_after_a_start_on_a_disk_that_is_nearly_full`.

**Cost.** A server whose disk was filled to the last byte while it was off may need room from the operator.

**Left.** A running server still trims its changes and its log when its disk is nearly full, whatever a standby lacks.
