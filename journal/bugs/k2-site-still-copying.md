# A promoted site that was last seen copying is passed over

**Found by** the second tester of the fixes to sites.

**How it showed.** The standby goes off while another site's second server is copying. That site is promoted and lost, and the standby is promoted. `promote` then exits 0 on a plain `yes`, and the writes made since the first promotion are gone.

**Cause.** With a member that is still new, the site counts neither as a standby nor as one that has grown.

**Fix.** [Every silent or emptied store is in doubt](../promotion.md#passing-silence), unless a proof clears it.

**Tests.** `PassingSilence.NeedsAWordForASiteThatWasStillCopying`.

**Cost.** `--not-promoted`, in that case too.
