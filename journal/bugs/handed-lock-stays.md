# The unlock of a lock that was handed on freed nothing

**Found by** the tester of the fixes to shared sessions.

**How it showed.** A worker had once tried for the chart in vain. Its unlock in a list or a transaction, much later, left it locked.

**Cause.** A refusal never aged.

**Fix.** It ends at the holder's next grant, unless another holder has the name then. **Still open** with no grant in between, where it looks like a stray from a `finally`.

**Test.** `test_a_holder_that_has_gone_on_to_other_locks_can_be_handed_one_that_it_was_refused`, and the expected failure `test_a_holder_that_was_just_refused_a_lock_can_be_handed_it_and_free_it_in_a_list`, in `tests/process/clients/test_shared_sessions.py`.
