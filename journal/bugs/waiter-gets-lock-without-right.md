# A waiting lock call was granted after its right had gone

**Found by** the tester of rights.

**How it showed.** A call waited for `^PAT`, `larch rights` took that right away, and 5 s later the call got the lock. The record listed it as refused.

**Cause.** Rights were judged as a request arrived, and then trusted for as long as it lived. The client did send the call again, and the leader logged a refusal in its place, but `Executor::handle` took any request with a waiting call's number for a copy of it.

**Fix.** One rule, in `AdminService::await_expelled`: `larch rights` and `larch revoke` return only once nothing that came by an ended attachment can take effect. They wait for [those agents' leases](cache-outlives-right.md), and then log `ReturnWaits`, which gives `retry` to every wait whose attachment has ended. A refusal in place of a waiting call now fails that call. Neither may cross an early grant, so both count as a cancel in the `Proposer`. A repeat of a request that has applied is no longer recorded as refused. The new rules need format 7.

**Tests.** `Locking.ADeniedCopyOfAWaitingCallEndsItsWait`, `Locking.OnlyWaitsOfEndedAttachments...`, `NarrowedRights.AWaitOfAnAgentThatIsAwayIsJudgedAgain` and `test_a_waiting_lock_call_is_denied_once_its_right_has_gone`.

**Cost.** The waits of any agent that is away at a change of rights lose their places, and their timeouts start again.

**What was weighed.** Returning the waits at the change's own place in the log would have sent a healthy agent's permitted waits to the back too. Half a second later, it has sent them again. Judging waits in the state machine would have made the text of rights part of the format, and waits don't know their certificates.

**What failed.** At first the command passed over [waits that an earlier leader may have granted](doubted-waiter-gets-lock-without-right.md).
