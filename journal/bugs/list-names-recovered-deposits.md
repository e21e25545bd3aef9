# Writes that a promotion recovered from escrow were listed as lost

**Found by** the tester of sites.

**How it showed.** 17 writes were both in the cluster and in the old servers' lists.

**Cause.** The heirs' deposits go into the new epoch's first entry, which the old servers never saw.

**Fix.** Where a call may be in both histories, `find_survivors` reads the new log from the parting through that entry.
The list leaves out those calls, by session and number.

**Since then,** [a promotion replays no deposit](../committed-epochs.md), so those writes are lost, and rightly listed.

**Tests.** `test_promoted_voters_list_what_they_give_up_without_the_old_site`.

**Cost.** The list waits for a leader's answer.

**Left.** If no server has those entries any more, the list says that some writes may have survived. The simulator does
not run this code, and so does not check that no write is in both.
