larch_library(fill larch_wire dep_zstd lz4)
