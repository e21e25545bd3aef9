larch_test(storage larch_storage)
