# A request after a fatal OMI error dropped the replies before it

**Found by** the tester of the third fixes to the ports.

**How it showed.** A program sent 12 large gets, 12 increments, a malformed request, and later one more. All the increments applied, but it got 4 replies of 24, and a reset. A request after Disconnect did the same.

**Cause.** [The earlier fix](omi-disconnect-drops-replies.md) waited only until the kernel had taken the replies. Input to a closed socket makes the kernel reset the connection, and drop what it has yet to send.

**Fix.** The session ends as before, but the socket is only shut for sending. Its input is discarded until the program closes. The GNP port shares this.

**Test.** `test_replies_are_not_lost_to_a_request_that_follows_the_last`.

**Cost.** The descriptor is kept until the program closes, and counts toward the ports' limit, as an idle connection does.
