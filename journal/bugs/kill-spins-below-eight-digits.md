# A permitted `KILL` spun if the agent's rights began below a number of eight digits

**Found by** the tester of rights and upgrades, in the change that removed private nodes.

**How it showed.** It had not returned after 40 s, with its lock held. The operators' record filled with refusals.

**Cause.** The read of an old release's marker was denied, which ended the run. The kill began another, and so started again at the marker. The first test of those rights saw only the answer.

**Fix.** The library doesn't ask for a marker that it knows it may not read.

**Tests.** `test_m_needs_no_right_to_an_old_markers_place`, which now allows no refusal.

**Cost.** None.
