larch_library(bench_big larch_bench)
