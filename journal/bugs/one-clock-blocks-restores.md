# One clock that is put right after an outage makes restores to a time fail

**Still open.** It refuses, and gives no wrong answer. `--at-entry` works.

**Found by** a tester who checked a record against the promises.

**How it showed.** A follower booted 30 s slow after a power cut, and was stepped right. `extract --at` then refused every earlier time.

**Cause.** `steps_in` takes the last silence for a jump of the clocks if any one server tells of a leap within a minute.

**Rules that I thought through and left,** since each turns some refusal into a wrong restore:

| Rule | Fails when |
|---|---|
| A quorum must tell of a leap | Servers are stepped one after another. The middle clock moves with the second, which tells alone. |
| The leap must be about as long as the silence | The middle clock moves only as far as the next one. |
| The teller must have restarted within the silence | Its own clock dates that, and may be ahead of the middle one. |

A fix needs the teller to log how its clock stood to the middle one, before the leap and after it.
