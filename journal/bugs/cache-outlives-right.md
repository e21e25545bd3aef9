# A stalled agent's programs read on after `larch rights` had returned

**Found by** the tester of rights.

**How it showed.** With its agent paused, a program read a cached value for 250 ms after the right to it had gone.

**Cause.** The command was answered as soon as it applied. The leader closed the agent's connection, but the agent's lease ran on.

**Fix.** The leader answers `larch rights` and `larch revoke` only when the leases of all detached agents, and of earlier leaders, have ended. It is part of [one rule](waiter-gets-lock-without-right.md).

**Tests.** `NarrowedRights.ACutOffAgentAnswersNothingFromItsCache`.

**Cost.** Those commands take up to 0.5 s longer if the certificate is in use.
