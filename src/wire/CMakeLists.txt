larch_library(wire larch_tree dep_xxhash)
