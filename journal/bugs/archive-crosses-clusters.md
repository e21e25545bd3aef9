# An archive appended a restored cluster's log to the old one's

**Found by** the tester of a site's upgrade, FileMan and certificates.

**How it showed.** An archive was left running through a restore, and given the new certificates. It reported that it was up to date, while the new cluster had no backup or log.

**Cause.** It took up the new authority as a renewal, and the restored cluster used the same indexes and terms.

**Fix.** [Fingerprints](spliced-archive.md) keep the logs apart, but would blame lost writes, and an archive that keeps its old certificate would be refused for ever. So `LogSource` compares the
authority's cluster with its own after each answer, and stops. Its service starts again, and follows the new cluster.

**Test.** `test_an_archive_stops_when_it_is_given_another_clusters_certificates`.

**Cost.** One small file is read at each fetch.
