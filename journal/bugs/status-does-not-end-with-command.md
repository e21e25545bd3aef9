# Without a leader, `larch status` did not end with the command

**Found by** a tester.

**How it showed.** With sites, or after any epoch, further lines followed the way out.

**Cause.** They were appended after the verdict.

**Fix.** Without a leader the verdict comes last, and there is no outlook.

**Test.** `Status.EndsWithItsVerdictIfThereIsNoLeader`.
