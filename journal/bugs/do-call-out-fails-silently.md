# A call-out made with `DO` failed in silence

**Found by** the project's own manual, as a caveat. `do &larch.merge(...)` did nothing, and the program went on.

**Cause.** GT.M looks at the status only if something is to get the result.

**Fix.** One of [the hooks](nested-lock-drops-names.md) gives it something. Every entry now has a status, as GT.M raises an error for a result that isn't there.

**Test.** `test_a_call_out_that_fails_raises_an_error_after_do_too`.
