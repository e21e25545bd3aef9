# An M transaction had the label of its last reference

**Found by** a tester of the operator's tools.

**How it showed.** `DUZ` changed between the last `SET` and `TCOMMIT`, and `larch history` named the earlier user.

**Cause.** The variable was read only at references, locks and `TSTART`.

**Fix.** It is read at `TCOMMIT` too.

**Test.** `test_a_transaction_has_the_label_of_its_commit`, in `tests/process/gateways/test_labels.py`.
