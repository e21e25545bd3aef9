# A program's retries of an unlock piled up in its session

**Found by** the fault rig with every agent behind a steward, on a busy machine. It failed as `calls-are-answered`.

**How it showed.** Two sessions with timeouts of about 30 ms, shorter than a commit, tried `unlock_all` 1,300 times each. Their closes had not applied 20 s after the faults had healed.

**Cause.** An unlock or a close that times out is still carried out, and such calls are sent one at a time. So each retry added a round trip, faster than the session could make them.
This was read from the record and the code: the run was not repeated with a trace.

**Fix.** An `unlock_all` or a close that times out directly behind an unsent one of its kind is dropped, since that one does its work.

**Test.** `GivingUp.RetriesOfAnUnlockOfAllDoNotPileUp`.

**Cost.** None known. Unlocks by name are counted, so each is still sent.
