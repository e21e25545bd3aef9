larch_test(bench larch_bench)
