larch_test(fill larch_fill)
