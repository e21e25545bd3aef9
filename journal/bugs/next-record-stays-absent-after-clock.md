# A new record that a run had found empty stayed so after the clock was read

**Found by** a tester.

**How it showed.** A program drew a number, found nothing under it, watched `$ZUT`, and looked again. In 22 of 30 rounds it missed a node that had been acknowledged before that time.

**Cause.** The run's overlay answered the second read, and nothing counted it. So the run seemed to have one read, and a lone read needed no check.

**Fix.** [One exit](../one-exit-for-reads.md). The shortcut for a lone read is gone.

**Tests.** `ARecordThatWasFoundEmptyIsNotSoAfterAnInput`.

**Cost.** A trip for a run whose only read no copy answered.
