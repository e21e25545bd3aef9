# An expired job ran on, but couldn't be listed or stopped

**Found by** a tester of VistA's servers.

**How it showed.** After a cut of 13 s a listener kept its port. `larch jobs` didn't show it, and its successor couldn't start.

**Cause.** The cluster knows a job only by its session's lock on its number.

**Fix.** When its session expires, the process opens a second, labelled `expired`, which takes that number again and nothing else. The program's own calls still raise `EXPIRED`.

**Tests.** `test_a_job_whose_session_has_ended_is_listed_and_can_be_stopped`.

**Weighed.** A list kept by each agent would show it only on its own machine, and would need messages of its own.

**Cost.** `ISPROCALIVE` now gives 1 for it everywhere, as it did on its machine.
