# A promoted site with one new disk is passed over

**Found by** the second tester of the fixes to sites.

**How it showed.** A site is added and promoted while the standby is off. One of its servers then answers on a new disk, and the standby is promoted. `promote` then exits 0 on a plain `yes`, and the writes made since the first promotion are gone.

**Cause.** Only silent servers get their site from `larch.toml`, so the site seems to have one server.

**Fix.** [Every silent or emptied store is in doubt](../promotion.md#passing-silence), unless a proof clears it.

**Tests.** `PassingSilence.NeedsAWordForAnAddedSiteWithAnEmptyFolder`.

**Cost.** `--not-promoted`, in that case too.
