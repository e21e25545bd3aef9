# OMI's Set Piece can grow a value past the agreed limit, which is no bug

**Found by** the tester of the clients and connectors.

**How it showed.** A program grew a value beyond the length agreed at Connect, and could then not read it.

**Cause.** That limit bounds one connection's messages. Other clients can store 1 MiB in any node, and Get fails clearly rather than cut a value.

**Fix.** None, but the manual now says so. The tester of the later fixes agreed, without the standard's text.

**Tests.** `test_long_values_arrive_whole_or_fail_clearly`.

**Cost.** None.
