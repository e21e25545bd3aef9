# After a promotion, an extract from the archive named the old epoch

**Found by** the tester of the record.

**How it showed.** The position of `extract --from` sorted before changes that the extract held. For a moment in the outage, the feed refused it as lost.

**Cause.** The epoch was the backup's unless the log was replayed. And the feed took an entry's mark from its last input, which in a promotion's first entry is a note of the members, while a fingerprint takes the last deposit's stamp.

**Fix.** The epoch comes from the archived changes at the moment. From format 7, the mark ignores what a membership adds. It must wait for the format, since all servers must give the same marks, and a view's stored reply has one.

**Tests.** `test_an_extract_from_the_archive_names_the_epoch_of_its_moment` and `Recorder.AMembershipDoesNotChangeAnEntrysMarkSinceFormatSeven`.

**Cost.** None.

**Limits.** For a promotion made in format 6, the feed still refuses an extract's position in that one entry.
