larch_library(migration larch_tree)
