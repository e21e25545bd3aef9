# A block committed without a write that Python had refused

**Found by** the tester of the native clients.

**How it showed.** The program caught the `Invalid` of a NaN or a merge, and the rest of the block applied.

**Cause.** Those refusals never reached the library's block.

**Fix.** Merges and lock calls go to the library, which refuses them. A write or condition whose arguments can't be converted marks the
block, and its end raises `Invalid`.

**Test.** `test_a_write_that_python_refuses_fails_its_block`, in `tests/process/clients/test_order.py`.

**Cost.** None.
