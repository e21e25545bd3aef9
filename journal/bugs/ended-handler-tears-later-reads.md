# After a trapped error, an M transaction's later reads were torn

**Found by** the tester of the clients and connectors.

**How it showed.** A subroutine trapped an error and returned. A later one summed two stocks to 90, and the program rolled back and stored an alarm. A file gives 100. 0.8.0 was torn too.

**Cause.** [No read in a handler is checked](trap-reads-later-instant.md), and its end showed only if a read was made at a shallower level. Nor did it ever show after a `ZGOTO`, or after an `$ETRAP` with no `QUIT`, whose return looked like an error in the caller.

**Fix.** While a handler may be running, `OperationWatch` looks at the level before each operation of M, and so sees its subroutine return. A `ZGOTO` only lowers that level, unless it reaches the `TSTART`'s. A jump outwards with `$ECODE` empty is a return, even by a `ZGOTO` with no label, which I missed until a second tester showed it.

**Tests.** `test_no_later_call_is_taken_for_a_handler_that_has_ended`.

**Cost.** The rest of that subroutine runs more slowly.

**Left.** That rest still counts as the handler, since a `GOTO` may have put it there.
