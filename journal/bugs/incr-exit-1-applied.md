# `larch incr` exited 1 after it had applied

**Found by** the tester of the native clients.

**How it showed.** With its output on a full disk it exited 1, which means that nothing changed.

**Cause.** A failure to print was reported as any other.

**Fix.** It exits 3, and says that the increment applied and what the sum is.

**Test.** `test_an_increment_whose_sum_cannot_be_printed...`, in `tests/process/clients/test_order.py`.

**Cost.** None.
