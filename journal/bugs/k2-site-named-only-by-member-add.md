# A promoted site that only `member add` named is passed over

**Found by** the second tester of the fixes to sites.

**How it showed.** While the standby is off, a site is added with `member add --site far`, and promoted. It goes off, and the standby is promoted. `promote` then exits 0 on a plain `yes`, and the writes made since the first promotion are gone.

**Cause.** The check trusts `larch.toml`, whose default site is `main`.

**Fix.** None yet. One rule would probably end this and its two neighbours: ask for `--not-promoted` whenever a silent store is missing from the best log, or is new there.

**Tests.** None yet.

**Cost.** None.
