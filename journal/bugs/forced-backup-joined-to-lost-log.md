# A lost log was replayed on a backup of the new history

**Found by** the tester of the operator's tools.

**How it showed.** After a forced election the archive waited in silence, a nightly backup went into its folder, and `--at latest` mixed the two histories.

**Cause.** "This server has not got that far" was always a reason to wait, and nothing compared a backup with the log.

**Fix.** See [the spliced archive](spliced-archive.md). The restore is refused, not steered to one history, since only the operator knows which is wanted.
`restore --check --backup N` also left the log unread, against the manual, and now reads it.

**Tests.** The case `shorter` of `test_a_cluster_that_was_put_back_to_a_cold_copy_is_not_joined_to_its_archive`, and `ABackupWithoutAFingerprintMustHaveTheLogsTerm`.
