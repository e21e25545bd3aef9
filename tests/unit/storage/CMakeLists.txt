larch_test(storage larch_storage test_support)
