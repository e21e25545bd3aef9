larch_library(fill larch_wire dep_zstd)
