# Restarted voters wait for an operator though every server answers

**Found by** the simulator, with seed 714 at ba52de60.

**How it showed.** After everything had healed, nobody was elected. The voters said that they couldn't ask the standby whether it had been promoted. Two of its three replicas had doubtful disks.

**Cause.** A doubtful disk may have forgotten a promotion, so the voters wait for `larch site resume`. The simulated operator never gives it.

**Fix.** The servers are right, and the test was wrong. Those two replicas could have been promoted without the third,
and serving would then drop their writes unannounced: that is the planted bug `ask_an_empty_standby`. So the simulated
operator now resumes, but only after healing, and only while most of a standby's disks are known to be bad. Any other
wait still fails the run.

**Tests.** `Sites.RestartedVotersNeedAnOperatorsWordIfTheStandbyMayHaveForgottenItsPromotion` demands the wait, and then
the recovery.

**Cost.** None.
