# A long walk was read after the calls behind it

**Found by** the tester of the native clients.

**How it showed.** A walk of 400 large nodes with a kill pipelined behind it gave no node and no error.

**Cause.** When the first page was full, the walk opened its view from the back of the queue.

**Fix.** The view is opened in the first page's place, as [a commit](commit-overtaken.md) is sent. Reads that were answered along with
that page are asked again, so that none is of an earlier instant than the walk before it.

**Test.** `QueueModel`, in `tests/unit/client/queue_model_test.cpp`; `test_a_long_walk_is_read_before_the_kill_behind_it`, in
`tests/process/clients/test_order.py`.

**Cost.** Reads that are pipelined behind a long walk are made twice.
