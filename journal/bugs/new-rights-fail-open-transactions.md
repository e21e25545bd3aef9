# Any change of rights fails that agent's open transactions

**Open.** **Found by** the tester of the record.

**How it showed.** A lone transaction read a node, and `larch rights` then added another global to its agent's rights. The commit failed as `conflict`. Nothing is lost, and `transact` tries again.

**Cause.** [An earlier fix](narrower-rights-hide-conflict.md) refuses reads that were made under other rights, as rights shape answers. The commit carries only a hash of the old rights, so the leader can't tell whether the change bears on them.

**Fix.** None yet. The agent knows both the old rights and the new, and could renew the hash if they agree on all that was read.

**Test.** `test_wider_rights_fail_no_transaction`, an expected failure.
