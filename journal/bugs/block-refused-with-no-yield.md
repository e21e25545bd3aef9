# A block's writes were refused though no generator had yielded in it

**Found by** the tester of the Python client's fixes. A regression of generator-block-drops-callers-writes.md.

**How it showed.** Writes raised `Invalid` in a block that a generator expression had entered on an `ExitStack`, and in an async generator's block just after a timeout.

**Cause.** A frame with no caller was taken to have yielded. A finished generator has none either, nor in Python 3.11 has one through whose `await` an exception is thrown.

**Fix.** The frame must also stand at a `yield`. Generator expressions, which can have no `with`, are passed over.

**Tests.** `test_a_generator_that_has_finished_refuses_no_write` and `test_an_async_generator_that_awaits_refuses_no_write`.

**Cost.** It depends on the argument of `RESUME`, and was tried on Python 3.11 and 3.14.
