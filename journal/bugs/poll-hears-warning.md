# `larch_poll` counted a dead holder's warning as heard

**Found by** reading, as a lead from [the fix for cancelled grants](cancelled-grant-covers-unwarned.md).

**How it showed.** A program polled a lock call until it ended, and closed its session without reading the result. The next holder got no warning.

**Cause.** A poll took the result from its ticket, and taking was hearing.

**Fix.** A poll only fetches the result. The warning is heard when the program first reads any part of it.

**Test.** `test_a_warning_is_not_heard_by_a_poll`.

**Cost.** A grant with a warning keeps its session open until it is read or freed, as a call that was never polled does.
