# A restore to a time, when most clocks were wrong alike

**Found by** the developers of [the archive](../log-archive.md), who put it in the manual.

**How it shows.** If most servers' wall clocks were an hour slow and stayed so, `--at 14:00` restores what the database held at 15:00.

**No fix is possible.** A cluster whose clocks are all an hour slow writes the same log as one with right clocks that did the same work an hour earlier. Nothing in the archive tells them apart.
If a minority was right, nothing says that it was: following it would let one wrong clock spoil every restore. The archiver's clock would be one more vote, and may share the wrong source.

**No promise is broken.** The specification asks for no restore to a time, and the manual's promise assumes that most clocks are right. What is restored is still one true instant. `history` finds an entry by what it
changed, and `--at-entry` restores to it with no clock.

**Tests** of what can be noticed: `test_a_leaders_wrong_clock_is_outvoted` and `test_times_that_all_clocks_skipped_or_repeated_are_refused`.
