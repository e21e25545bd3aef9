# A group's conditions missed its block's earlier writes

**Found by** the tester of the C and C++ clients.

**How it showed.** Two groups in one block each booked a bed if it was free, and both applied.

**Cause.** The block gave them to the cluster, which tests conditions before any update.

**Fix.** A condition that earlier writes bear on becomes a read of the block, and is tested in the client. A failure keeps its position.
A group with no updates still tests the database before the block, since Python's `expect` promises that. So does a `same_answer`.
Refusing such groups was rejected: it would fail two groups that each require a patient and write below it.

**Test.** `a_groups_conditions_see_its_blocks_earlier_writes`, in `tests/process/clients/c_api_check.c`.

**Cost.** Such a condition may need a read. The changelog has the step for programs that meant the old value.
