# OMI programs that sent requests together stalled the port

**Found by** the tester of the third fixes to the ports. It came with [the fix for a hidden close](omi-close-behind-pipeline.md), and was never released.

**How it showed.** 300 connections each sent 50 sets at once. After 35 s a third were unanswered, and another program's get took 11 s.

**Cause.** Each request asked the kernel about the socket of every program that had an update on its way and had ever sent ahead.

**Fix.** The answer also says whether that socket is empty. If it is, a later close either arrives or waits behind bytes that do. So the agent asks again only after more input.
An `epoll` set finds the writers with input or a hang-up, in place of a `poll` over them all, and their input is read there and then. One request may look at many writers, but each look is paid for by new input.

**Test.** `test_programs_that_send_ahead_add_no_work_to_each_others_requests` counts the questions. It allows 360 for 180 sets, and there were 8,779.

**Cost.** An update calls `epoll_ctl`, and each read or update calls `epoll_wait`. A writer whose socket holds bytes back, as with `TCP_CORK`, is still asked about at each request until they come or its update ends.
