larch_test(base larch_base)
