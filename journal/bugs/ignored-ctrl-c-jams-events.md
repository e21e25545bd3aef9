# A held Ctrl-C that was ignored blocked every later hang-up and timer

**Found by** the tester of the fixes to M.

**How it showed.** A timer rang in a save's wait, and the user pressed Ctrl-C. The program then used `ZSYSTEM`. A later hang-up was never served, and the chart stayed locked. No release had this bug.

**Cause.** It came with [the holding of events](second-event-in-wait-is-lost.md). The Ctrl-C was sent again while the engine ignored that signal, so it stayed first in the line for good.

**Fix.** Each held signal has its timer set. One that finds the first overdue takes it for ignored, as it would have been on a file.

**Tests.** `test_a_held_event_that_comes_to_be_ignored_holds_up_no_later_one`.

**Cost.** None to speak of.
