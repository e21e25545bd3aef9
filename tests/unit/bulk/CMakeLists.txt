larch_test(bulk larch_bulk)
