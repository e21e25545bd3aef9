# A timed LOCK raised CANCELLED in an outage of under 10 s

**Found by** the check of the promises.

**How it showed.** The manual said 10 s, and the fault tests excused it after 7 s.

**Cause.** It gave up once the session's lease was in doubt. That counts from the last answered ping, which is before the outage began.

**Fix.** The lease must have been in doubt for 3 s, with no answer. So failovers, even several in a row, are only a delay unless the cluster is silent for over 10 s.

**Tests.** Those of [the later fix](k27-timed-lock-gives-up.md), by which it never gives up.

**Cost.** In a real outage, the error and a Ctrl-C end the wait up to 3 s later.

**Left as it is.** A `LOCK` in a transaction can still outlast its timeout by a quarter, and at most 5 s.
