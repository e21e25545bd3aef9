# An OMI Disconnect dropped the replies before it

**Found by** a tester of the ports, as a lead.

**How it showed.** A program sent requests for megabytes of values and a Disconnect, and then read. The last replies never came, though their updates had applied.

**Cause.** The agent closed the socket with replies still in its own buffer. So it did after a fatal error.

**Fix.** It sends them first, and meanwhile discards input and renews nothing. Replies that the kernel had taken [could still be lost](omi-fatal-error-drops-replies.md).

**Test.** `test_replies_that_await_room_are_not_lost_to_a_disconnect`.

**Cost.** The connection, and up to 1 MiB, is kept until its program reads or closes.
