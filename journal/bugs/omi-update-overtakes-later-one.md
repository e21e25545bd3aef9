# An abandoned OMI update applied after its program's later ones

**Found by** a tester, from the known issues.

**How it showed.** A program gave up on an agent that was cut off for 4 s, and set a dose through another. When the cut healed, the old dose came back.

**Cause.** The first agent went on sending the update, and only its own port waited for that.

**Fix.** [An update has a deadline](../omi-deadlines.md), which is renewed only while its connection is open.

**Test.** `test_an_update_that_was_given_up_at_another_agent_never_applies_over_a_later_one`, in `tests/process/gateways/test_omi_stray_updates.py`.
