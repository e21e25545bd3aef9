# A set that one agent was denied was acknowledged through another, and lost

**Found by** the tester of the record.

**How it showed.** A set went through a read-only agent, and again through a second agent while the denial was in the log. It was acknowledged, and never applied.

**Cause.** That of [the resent commit](resent-commit-told-after-refusal.md).

**Fix.** The same.

**Tests.** The same.

**Cost.** The same.
