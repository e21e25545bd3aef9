larch_test(state larch_state larch_storage test_support)
