# In C, a block was committed without a step of no known kind

**Found by** the tester of the clients, from reading the code. `larch_apply` or `larch_atomic` on a block's handle refused an update or condition of an unknown kind, but `larch_commit` then applied the block's other writes.

**Cause.** The C API refused the step while it made the command, so the block never heard of it.

**Fix.** Whatever is refused there goes to `Session::refuse_write`, which fails the block as any other refused write does. It costs nothing.

**Test.** `a_step_of_no_known_kind_fails_its_block` in `c_api_check.c`, which failed before.
