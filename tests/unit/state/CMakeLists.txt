larch_test(state larch_state larch_storage)
