# A barrier said that an increment was saved before it was sent

**Found by** the tester of the native clients.

**How it showed.** In C, with the agent dead, `larch_increment` and `larch_barrier` on a deferring handle gave `LARCH_OK` at once.

**Cause.** Only writes that could be deferred counted as part of a scope.

**Fix.** Every write does. A group whose condition fails doesn't fail the barrier, since that is its answer.

**Test.** `QueueModel`, in `tests/unit/client/queue_model_test.cpp`, whose scopes have increments.

**Cost.** None.
