# A cut of over a minute failed a large `MERGE`

**Found by** the tester of [one command as one call](../one-command-one-call.md), which caused it.

**How it showed.** With `--reopen`, a `MERGE` of 40 MB from a variable raised `UNAVAILABLE` after a cut of 70 s.

**Cause.** It is now a commit in parts, and the servers drop those if a minute passes between two.

**Fix.** The library keeps the sets, and sends them again if that failure took over 30 s to come.

**Tests.** None in the suite, since it needs a cut of over a minute in the middle of the parts. The tester's script shows it.

**Cost.** A second copy of the sets while they are sent.
