larch_library(fill larch_wire dep_lz4)
