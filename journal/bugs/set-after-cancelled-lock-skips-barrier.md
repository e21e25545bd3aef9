# Output passed the first deferred write after a `LOCK` gave up

**Found by** the tester of the second fixes to M. The program wrote "saved", and a crash then lost the write. It came with [the fix to lock waits](k17-lock-waits-ignore-time-and-interrupts.md).

**Cause.** The library noted that a write might be deferred, and then waited for the abandoned lock call. That had failed, which runs a barrier, which cleared the note.

**Fix.** The note is made where the session is handed out, after that wait, and again when any awaited call returns. No caller makes it.

**Test.** `test_output_waits_for_the_first_write_after_a_lock_that_gave_up`.

**Cost.** With deferral, the first output after a read also takes the client's mutex once.
