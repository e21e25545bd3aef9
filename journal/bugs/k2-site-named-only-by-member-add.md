# A promoted site that only `member add` named is passed over

**Found by** the second tester of the fixes to sites.

**How it showed.** While the standby is off, a site is added with `member add --site far`, and promoted. It goes off, and the standby is promoted. `promote` then exits 0 on a plain `yes`, and the writes made since the first promotion are gone.

**Cause.** The check trusts `larch.toml`, whose default site is `main`.

**Fix.** [Every silent or emptied store is in doubt](../promotion.md#passing-silence), unless a proof clears it.

**Tests.** `PassingSilence.NeedsAWordForAddedServersWhereverTheFilePutsThem`.

**Cost.** `--not-promoted`, in that case too.
