# One lock call searched the same holders for each name

**Found by** the tester of the fixes to load.

**How it showed.** A call for many names under one that 6,000 waiting sessions held shared stalled the cluster for 7 s.

**Cause.** `may_close_cycle` went over that ancestor's holders again for each name. So did the search for yielders, and the one for a holder's waiters went over the same queues for each sharer.

**Fix.** A series of searches remembers the names whose holders it has seen. Whether a wait meets a session's holds is asked of whichever list is shorter. No answer changes.

A burst of 6,000 calls that each made one such search still held a bystander for 4.8 s. From format 5, long searches are rationed by cluster time, and a call that may need one then gets `retry`.
Escrow never answers such a call. The count of steps now decides answers, so changing a search changes the format.

**Tests.** `WaitingSharers.*`.

**Cost.** While the ration is spent, such calls are late, and may lose their order among themselves.

**Wrong guess.** At 100 ns a step the burst still held a bystander for 1.5 s on a busy machine, and fewer free steps hardly helped. At 250 ns it was 0.3 s.

**Rejected.** A budget for each entry bounds nothing, since a leader makes many small ones.
