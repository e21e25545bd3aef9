# Reads were torn after a trap that returned by `ZGOTO` and left its error

**Found by** the tester of the connectors. 0.8.0 has it too.

**How it showed.** A `$ZTRAP`, or a device's `EXCEPTION`, left by `zgoto $zlevel-1`. A later subroutine of the transaction summed two stocks to 90, where a file gives 100.

**Cause.** [Such a jump was a return](ended-handler-tears-later-reads.md) only with `$ECODE` empty, and those handlers seldom clear it.

**Fix.** It is a return whatever `$ECODE` holds, unless it reaches the `TSTART`'s own frame. There the engine would not survive a restart if the error started another handler.

**Tests.** `test_nor_after_one_that_returned_by_zgoto_and_left_its_error`.

**Cost.** None.
