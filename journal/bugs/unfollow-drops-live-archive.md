# `--unfollow` gave a running archive a gap

**Found by** the tester of the operator's tools.

**How it showed.** An archive that was 700 MB behind lost that log.

**Cause.** Every archive was forgotten, and the log dropped before the live one reported again.

**Fix.** The leader names the archives that it has not heard for 5 s, in a new note, and only those are forgotten. The tool waits that long first, so that one that has just been stopped counts.

**Test.** `RetiresOnlyThoseThatThisLeaderHasListenedForInVain` and `test_unfollow_forgets_only_the_archive_that_has_stopped`.

**Cost.** `--unfollow` takes 5 s. An archive that is cut off meanwhile is forgotten too.
